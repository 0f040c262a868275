"""Turns a value into a whole number of steps, exactly: docs/campus-file.md#numbers."""
import numbers
import re
from decimal import Decimal
from fractions import Fraction
from typing import Optional, Union

from .campus import Metric
from .verdict import Verdict

Value = Union[str, int, float, Decimal, None]
"""Decimal text or a number. A float means the decimal that it prints as. None is no reading."""

MAX_TEXT_LENGTH = 1000
# Ranges and resolutions have at most 36 digits, so anything past this power of ten is as good as it.
MAX_EXPONENT = 400
ERROR_CODE_TOLERANCE = Fraction(1, 10**7)

_DECIMAL_TEXT = re.compile(r"\s*([+-]?(?:\d+\.?\d*|\.\d+))(?:[eE]([+-]?\d+))?\s*", re.ASCII)


def _exact(value: object) -> Optional[Fraction]:
    if isinstance(value, numbers.Rational):
        return Fraction(int(value.numerator), int(value.denominator))
    if not isinstance(value, (str, Decimal, numbers.Real)):
        return None
    text = str(value)
    match = _DECIMAL_TEXT.fullmatch(text) if len(text) <= MAX_TEXT_LENGTH else None
    if not match:
        return None
    limit = MAX_EXPONENT + len(text)
    exponent = max(-limit, min(limit, int(match[2] or 0)))
    return Fraction(Decimal(f"{match[1]}e{exponent}"))


class StepConverter:
    def __init__(self, metric: Metric) -> None:
        self._steps = metric.steps
        self._min, self._resolution = Fraction(metric.min), Fraction(metric.resolution)
        self._codes = [(self._nearest(code), code) for code in map(Fraction, metric.error_codes)]
        self.code_steps = {step for step, _ in self._codes}

    def _nearest(self, number: Fraction) -> int:
        return round((number - self._min) / self._resolution)

    def convert(self, value: object) -> Union[int, Verdict]:
        number = _exact(value)
        if number is None:
            return Verdict.NOT_A_NUMBER
        step = self._nearest(number)
        if any(step == code_step and abs(number - code) <= abs(code) * ERROR_CODE_TOLERANCE
               for code_step, code in self._codes):
            return Verdict.ERROR_CODE
        return step if 0 <= step <= self._steps else Verdict.OUT_OF_RANGE
