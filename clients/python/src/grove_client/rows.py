"""Packs one round of a source's values into a row of a Readings frame."""
import operator
from typing import Callable, NamedTuple, Optional, Sequence

from .campus import Metric
from .values import StepConverter, Value
from .verdict import Verdict

MAX_REMEMBERED_VALUES = 1 << 16
_NO_READING = "none"


class Cells(dict[Value, str]):
    """A metric's values as binary digits, or as the text of their refusal.

    Sensors repeat their values, so with this memory a row is packed with no Python code for each reading.
    """

    def __init__(self, metric: Metric) -> None:
        super().__init__()
        self.zero = "0" * max(1, metric.steps.bit_length())
        self._format = f"0{len(self.zero)}b"
        self._converter = StepConverter(metric)

    def __missing__(self, value: Value) -> str:
        if value is None:
            return _NO_READING
        step = self._converter.quickly(value)
        if step is None:
            # Not remembered: near a tie, a float and a Decimal that compare equal may round apart.
            exact = self._converter.exactly(value)
            return exact if isinstance(exact, Verdict) else format(exact, self._format)
        cell = format(step, self._format)
        if len(self) >= MAX_REMEMBERED_VALUES:
            self.clear()
        self[value] = cell
        return cell


_look_up: Callable[[Cells, Value], str] = operator.getitem


class PackedRow(NamedTuple):
    bits: bytes
    gaps: dict[int, Optional[Verdict]]  # By position: why the value was refused, or None if there was none.


class RowPacker:
    def __init__(self, cells: list[Cells]) -> None:
        self._cells = cells
        self.row_bytes = (sum(len(metric.zero) for metric in cells) + 7) // 8

    def pack(self, values: Sequence[Value]) -> PackedRow:
        try:
            digits = list(map(_look_up, self._cells, values))
        except TypeError:  # Some value cannot be a key, such as a list.
            digits = [cells.__missing__(value) for cells, value in zip(self._cells, values)]
        try:
            return PackedRow(self._join(digits), {})
        except ValueError:
            gaps = {position: cell if isinstance(cell, Verdict) else None
                    for position, cell in enumerate(digits) if cell[0] > "1"}
            for position in gaps:
                digits[position] = self._cells[position].zero
            return PackedRow(self._join(digits), gaps)

    def _join(self, digits: list[str]) -> bytes:
        return int("".join(reversed(digits)), 2).to_bytes(self.row_bytes, "little")
