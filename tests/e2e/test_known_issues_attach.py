"""Open faults of a sender that fails to attach."""
import re
from typing import Optional

import pytest

from conftest import Clusters
from grove_client import Sender, Unavailable
from harness import Cluster, wait_until
from site_steps import campus_of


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


@pytest.mark.xfail(reason="a process that has ended cannot say goodbye", strict=False)
def test_its_segment_is_free_though_its_process_has_ended(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    end_while_cut_off(site)
    Sender(site.dir, ["x"], binding=True, attach_timeout_s=5).close(30)


def test_the_token_in_its_error_frees_the_segment(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    Sender(site.dir, ["x"], binding=True, token=end_while_cut_off(site)).close(30)
    Sender(site.dir, ["x"], binding=True).close(30)
