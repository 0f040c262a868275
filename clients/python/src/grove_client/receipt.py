"""The verdicts of one call to send."""
from typing import Callable, Iterator, Optional

from .source import Offer
from .verdict import Verdict

Wait = Callable[[Callable[[], bool], Optional[float]], bool]


class Receipt:
    def __init__(self, round_number: int, offers: list[tuple[list[str], Offer]], unknown: list[str],
                 wait: Wait) -> None:
        self.round = round_number
        self._offers, self._unknown, self._wait = offers, unknown, wait

    @property
    def done(self) -> bool:
        """Whether every reading has its verdict."""
        return all(offer.outcome is not None for _, offer in self._offers)

    def wait(self, timeout_s: Optional[float] = None) -> "Receipt":
        """Waits for every verdict. A TimeoutError is no verdict: the readings may yet be saved."""
        if not self.done and not self._wait(lambda: self.done, timeout_s):
            raise TimeoutError(f"round {self.round} still has readings with no verdict")
        return self

    @property
    def verdicts(self) -> dict[str, Verdict]:
        """By sensor, for the readings that have one so far."""
        return dict(self._each(with_saved=True))

    @property
    def unsaved(self) -> dict[str, Verdict]:
        """The verdicts other than `saved`. It costs nothing for rows that were saved whole."""
        return {name: verdict for name, verdict in self._each(with_saved=False)
                if verdict is not Verdict.SAVED}

    def _each(self, with_saved: bool) -> Iterator[tuple[str, Verdict]]:
        for names, offer in self._offers:
            outcome, gaps = offer.outcome, offer.row.gaps
            if outcome is not None and (with_saved or outcome is not Verdict.SAVED):
                verdicts = outcome if isinstance(outcome, list) else [outcome] * len(names)
                yield from (pair for index, pair in enumerate(zip(names, verdicts)) if index not in gaps)
            yield from ((names[position], refusal) for position, refusal in gaps.items() if refusal)
        yield from ((name, Verdict.UNKNOWN_SENSOR) for name in self._unknown)
