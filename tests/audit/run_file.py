"""runs.bin, which record.h describes."""
import struct
from collections import defaultdict
from pathlib import Path

RUN = struct.Struct("<2I3Q")  # Life, sensor, first, end, outcome.
SAVED, SKIPPED = 0, 255


def saved_rounds(record: Path) -> dict[int, set[int]]:
    """By sensor."""
    saved: dict[int, set[int]] = defaultdict(set)
    for _, sensor, first, end, outcome in RUN.iter_unpack((record / "runs.bin").read_bytes()):
        if outcome == SAVED:
            saved[sensor].update(range(first, end))
    return saved
