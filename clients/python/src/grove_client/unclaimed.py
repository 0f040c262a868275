"""The leases that a binding sender with a drawn token may have got, while its constructor has not returned.

Nobody else knows that token, and nothing is acknowledged under it. So if its process ends, the next sender of
those sensors says its goodbye. The note must be gone for good before the token is put to any other use.
"""
import contextlib
import fcntl
import json
import os
from pathlib import Path
from typing import BinaryIO, Iterable, Iterator, Optional

from .errors import GroveError

SUFFIX = ".unclaimed.1"


class Note:
    """It is locked for as long as a process sees to those leases."""

    def __init__(self, path: Path, file: BinaryIO, segments: list[list[str]]) -> None:
        self.path, self._file = path, file
        self.segments = segments  # The sensors of each lease.
        self.token = int(path.name.removesuffix(SUFFIX))

    def leave(self) -> None:
        self._file.close()

    def remove(self) -> None:
        _remove(self.path)
        self.leave()


def write(directory: Path, token: int, segments: list[list[str]]) -> Optional[Note]:
    """Nothing if the directory cannot be written."""
    path = _path_of(directory, token)
    draft = path.with_suffix(".new")
    with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
        path.parent.mkdir(exist_ok=True)
        file = undo.enter_context(open(draft, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)))
        undo.callback(draft.unlink)
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(json.dumps({"inode": os.fstat(file.fileno()).st_ino, "segments": segments}).encode())
        file.flush()
        draft.rename(path)
        undo.pop_all()
        return Note(path, file, segments)
    return None


def forget(directory: Path, token: int) -> None:
    """For a token that a program has taken from an error."""
    if os.path.exists(path := _path_of(directory, token)):
        _remove(path)


def left_behind(directory: Path, sensors: Iterable[str]) -> Iterator[Note]:
    """Those with any of these sensors, whose process has ended."""
    for path in sorted((directory / "senders").glob(f"*{SUFFIX}")):
        note = None
        with contextlib.suppress(OSError, ValueError, KeyError), contextlib.ExitStack() as undo:
            file = undo.enter_context(path.open("r+b"))
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            content, status = json.load(file), os.fstat(file.fileno())
            # A copy, or one that has just been removed, may be of a sender that has attached since.
            is_original = status.st_nlink > 0 and status.st_ino == content["inode"]
            if is_original and any(not set(names).isdisjoint(sensors) for names in content["segments"]):
                note = Note(path, file, content["segments"])
                undo.pop_all()
        if note:
            yield note


def _path_of(directory: Path, token: int) -> Path:
    return directory / "senders" / f"{token}{SUFFIX}"


def _remove(path: Path) -> None:
    try:
        with contextlib.suppress(FileNotFoundError):
            os.truncate(path, 0)  # For any hard link to it.
            path.unlink()
        with contextlib.suppress(FileNotFoundError):
            folder = os.open(path.parent, os.O_RDONLY)
            try:
                os.fsync(folder)
            finally:
                os.close(folder)
    except OSError as error:
        raise GroveError(f"cannot remove {path}: {error.strerror}") from error
