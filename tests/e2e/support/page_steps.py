"""Steps that tests of the page share."""
from datetime import datetime, timedelta, timezone

from harness import Json, small_campus


def begun(ago: timedelta) -> Json:
    """A campus with rounds of a second."""
    origin = datetime.now(timezone.utc).replace(microsecond=0) - ago
    return {**small_campus(), "round_ms": 1000, "origin": origin.isoformat()}
