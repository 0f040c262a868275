"""The verdicts of one call to send."""
import time
from typing import Callable, Optional

from . import _native
from .verdict import VERDICT_BY_CODE, Verdict

# Signal handlers, such as that of Ctrl-C, run only between waits.
LONGEST_WAIT_S = 0.1


def wait_for(sender: _native.Sender, holds: Callable[[_native.Standing], bool],
             timeout_s: Optional[float]) -> bool:
    """Whether it holds in time. Raises GroveError if the sender is closed first."""
    deadline_s = time.monotonic() + (float("inf") if timeout_s is None else timeout_s)
    while not holds(standing := sender.standing()):
        left_s = deadline_s - time.monotonic()
        sender.wait(standing.changes, max(0.0, min(LONGEST_WAIT_S, left_s)))
        if left_s <= 0:
            return False
    return True


class Receipt:
    def __init__(self, round_number: int, sender: _native.Sender, receipt: _native.Receipt,
                 sensors: tuple[str, ...], strays: dict[str, Verdict]) -> None:
        self.round = round_number
        self._sender, self._receipt, self._sensors, self._strays = sender, receipt, sensors, strays

    @property
    def done(self) -> bool:
        """Whether every reading has its verdict."""
        return self._receipt.done

    def wait(self, timeout_s: Optional[float] = None) -> "Receipt":
        """Waits for every verdict. A TimeoutError is no verdict: the readings may yet be saved."""
        if not self.done and not wait_for(self._sender, lambda _: self.done, timeout_s):
            raise TimeoutError(f"round {self.round} still has readings with no verdict")
        return self

    @property
    def verdicts(self) -> dict[str, Verdict]:
        """By sensor, for the readings that have one so far."""
        return self._known(with_saved=True)

    @property
    def unsaved(self) -> dict[str, Verdict]:
        """The verdicts other than `saved`. It costs nothing for rows that were saved whole."""
        return self._known(with_saved=False)

    def _known(self, with_saved: bool) -> dict[str, Verdict]:
        known = self._sender.verdicts(self._receipt, with_saved, self._sensors, VERDICT_BY_CODE)
        known.update(self._strays)
        return known
