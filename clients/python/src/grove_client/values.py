"""Hands a round's values to the C++ client, which rounds them: docs/campus-file.md#numbers."""
import numbers
import sys
from decimal import ROUND_05UP, Context, Decimal
from typing import Any, Mapping, Optional, Protocol, Sequence, Union, cast

from . import _native
from .errors import GroveError

Value = Union[str, int, float, Decimal, None]
"""Decimal text or a number. A float means the decimal that it prints as. None is no reading."""


class Array(Protocol):
    """A NumPy array, or whatever converts to one. A masked value is no reading."""

    def __array__(self) -> Any: ...

    def __len__(self) -> int: ...


Values = Union[Mapping[str, Value], Sequence[Value], Array]

MAX_EXACT_FLOAT = 2**53
# Far finer than any metric, and a result that was rounded never looks like a tie.
_FRACTIONS = Context(prec=100, rounding=ROUND_05UP)


def by_labels(values: Any) -> Values:
    """A mapping if the row has labels, as a pandas Series or a named tuple does, or else the row."""
    if isinstance(values, (Mapping, list)) or getattr(values, "ndim", 1) > 1:
        return cast(Values, values)
    labels = getattr(values, "_fields", None) or getattr(getattr(values, "dtype", None), "names", None)
    if labels is None and hasattr(values, "keys"):
        labels = list(values.keys())
        if labels == list(range(len(labels))):  # pandas numbers a row that has no labels.
            labels = None
    if labels is None:
        return cast(Values, values)
    if len(set(labels)) < len(labels):
        raise GroveError("the row has a label twice")
    # A 32-bit float stays one, and so means the decimal that it prints as.
    return dict(zip(labels, values.to_numpy() if hasattr(values, "to_numpy") else values))


def parse_row(sender: _native.Sender, size: int, values: Union[Sequence[Value], Array]) -> _native.Receipt:
    if isinstance(values, (str, bytes)) or len(values) != size or getattr(values, "ndim", 1) != 1:
        raise GroveError(f"give a mapping by sensor, or a sequence of {size} values")
    if isinstance(values, (list, tuple)) or not hasattr(values, "__array__"):
        return sender.parse_values(tuple(values), _as_text)
    return _parse_array(sender, values)


def _parse_array(sender: _native.Sender, values: Any) -> _native.Receipt:
    import numpy  # Whoever has an array has NumPy, and nobody else needs it.
    array = numpy.asarray(values)
    is_masked = isinstance(values, numpy.ma.MaskedArray)
    skips = numpy.zeros(len(array), bool) | values.mask if is_masked else numpy.zeros(len(array), bool)
    kind, width = array.dtype.kind, array.dtype.itemsize
    if kind == "f" and width == 4:
        return sender.parse_float32(array, skips)
    if kind == "f" and width == 8 or kind in "biu" and (
            -MAX_EXACT_FLOAT < int(array.min()) and int(array.max()) < MAX_EXACT_FLOAT):
        return sender.parse_float64(array, skips)
    return sender.parse_values(tuple(None if skip else value for value, skip in zip(array, skips)), _as_text)


def _as_text(value: object) -> Optional[str]:
    """None is no reading. NumPy's scalars mean what they do in an array."""
    if isinstance(value, Decimal):
        return str(value)
    if isinstance(value, numbers.Rational):
        return str(_FRACTIONS.divide(int(value.numerator), int(value.denominator)))
    if isinstance(value, numbers.Real):
        return str(value)
    if (numpy := sys.modules.get("numpy")) and isinstance(value, numpy.bool_):
        return str(int(value))
    return None if numpy and value is numpy.ma.masked else ""
