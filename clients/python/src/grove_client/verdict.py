"""What became of a reading."""
from enum import Enum

from . import _native


class Verdict(str, Enum):
    """Each equals the text that `grove send` prints."""
    SAVED = "saved"
    LATE = "refused:late"
    ALREADY_REPORTED = "refused:already_reported"
    FENCED = "refused:fenced"
    RETIRED = "refused:retired"
    NOT_ALLOWED = "refused:not_allowed"
    OVERLOADED = "refused:overloaded"
    BEYOND_HORIZON = "refused:beyond_horizon"
    NOT_A_NUMBER = "refused:not_a_number"
    OUT_OF_RANGE = "refused:out_of_range"
    ERROR_CODE = "refused:error_code"
    UNKNOWN_SENSOR = "refused:unknown_sensor"
    DUPLICATE = "refused:duplicate"
    EXPIRED = "unknown:expired"
    HELD = "refused:held"
    WRONG_UNIT = "refused:wrong_unit"
    BAD_QUALITY = "refused:bad_quality"
    STALE = "refused:stale"
    BAD_TIME = "refused:bad_time"

    def __str__(self) -> str:
        return str(self.value)


VERDICT_BY_CODE = tuple(map(Verdict, _native.VERDICTS))
