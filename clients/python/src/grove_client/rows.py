"""Packs one round of a source's values into a row of a Readings frame.

Floating point converts the values that it cannot get wrong, and exact arithmetic takes the few others.
"""
import math
from decimal import Decimal
from itertools import accumulate
from operator import lshift
from typing import NamedTuple, Optional, Sequence

from .campus import Metric
from .values import MAX_TEXT_LENGTH, StepConverter, Value
from .verdict import Verdict

# Below this many steps from zero, floating point is off by far less than the margin around a tie.
MAX_STEPS_FOR_FLOATS = 2**36
TIE_MARGIN = 0.0005
# Adding up shifted numbers takes quadratic time, so long rows are packed in parts.
READINGS_PER_PART = 64
_IN_DOUBT = -1


class PackedRow(NamedTuple):
    bits: bytes
    gaps: dict[int, Optional[Verdict]]  # By position: why the value was refused, or None if there was none.


def _as_float(value: object) -> float:
    """NaN leaves it to exact arithmetic."""
    try:
        if type(value) is str:
            is_plain = value.isascii() and "_" not in value and len(value) <= MAX_TEXT_LENGTH
            return float(value) if is_plain else math.nan
        return float(value) if isinstance(value, (int, float, Decimal)) else math.nan
    except (OverflowError, ValueError):
        return math.nan


def _scale(metric: Metric) -> tuple[float, float, float]:
    """A value times the first, plus the second, has its steps as its whole part if it is below the third."""
    factor = 1 / float(metric.resolution)
    lowest = float(metric.min) * factor
    floats_suffice = abs(lowest) + metric.steps < MAX_STEPS_FOR_FLOATS
    return factor, 0.5 - lowest, metric.steps + 1.0 if floats_suffice else 0.0


class RowPacker:
    def __init__(self, metrics: list[Metric]) -> None:
        distinct = {metric: (StepConverter(metric), _scale(metric)) for metric in set(metrics)}
        self._converters = [distinct[metric][0] for metric in metrics]
        self._scales = [distinct[metric][1] for metric in metrics]
        self._code_steps = {step for converter, _ in distinct.values() for step in converter.code_steps}
        offsets = [0, *accumulate(max(1, metric.steps.bit_length()) for metric in metrics)]
        self.row_bytes = (offsets.pop() + 7) // 8
        firsts = range(0, len(metrics), READINGS_PER_PART)
        parts = [slice(first, first + READINGS_PER_PART) for first in firsts]
        self._parts = [(part, offsets[part.start], [offset - offsets[part.start] for offset in offsets[part]])
                       for part in parts]

    def pack(self, values: Sequence[Value]) -> PackedRow:
        floor, low, high = math.floor, TIE_MARGIN, 1 - TIE_MARGIN
        steps = [floor(position)
                 if 0.0 < (position := (value if type(value) is float else _as_float(value)) * factor + shift)
                 < end and low < position % 1.0 < high else _IN_DOUBT
                 for value, (factor, shift, end) in zip(values, self._scales)]
        if self._code_steps and not self._code_steps.isdisjoint(steps):
            steps = [_IN_DOUBT if step in self._code_steps else step for step in steps]

        gaps: dict[int, Optional[Verdict]] = {}
        index = 0
        for _ in range(steps.count(_IN_DOUBT)):
            index = steps.index(_IN_DOUBT, index)
            exact = None if values[index] is None else self._converters[index].convert(values[index])
            if isinstance(exact, int):
                steps[index] = exact
            else:
                steps[index], gaps[index] = 0, exact
        row = sum([sum(map(lshift, steps[part], shifts)) << offset for part, offset, shifts in self._parts])
        return PackedRow(row.to_bytes(self.row_bytes, "little"), gaps)
