"""Binding Python senders that run as programs of their own."""
import re
from contextlib import ExitStack
from typing import Optional

import pytest

from grove_client import Sender, Unavailable
from harness import Cluster, wait_until


def end_while_cut_off(site: Cluster) -> int:
    """A binding sender gets segment a, fails on b, and ends with a's relay down. Returns its token."""
    senders = []

    class CutOff(Sender):
        def _attach(self, timeout_s: Optional[float]) -> None:
            senders.append(self)
            wait_until(lambda: self._native.segments()[0].attached, "the first segment")
            site.run("fault", "kill", "r-a")
            super()._attach(0.1)

    with Sender(site.dir, ["y"], binding=True), pytest.raises(Unavailable) as failure:
        CutOff(site.dir, ["x", "y"], binding=True)
    senders[0].abandon()  # As the end of its process does.
    site.run("start", "r-a")
    return int(re.findall(r"token (\d+)", str(failure.value))[0])


def run(cleanup: ExitStack, site: Cluster, names: list[str], binding: bool, is_first: bool = False) -> Sender:
    sender = Sender(site.dir, names, binding=binding, token=77, token_was_granted=not is_first)
    cleanup.callback(sender.abandon)
    return sender
