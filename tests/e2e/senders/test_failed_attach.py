"""A sender that fails to attach, and ends, leaves no lease that its successor waits for."""
import shutil
from pathlib import Path
from typing import Optional

import pytest

from binding_senders import end_while_cut_off
from clusters import Clusters
from gateway_harness import final_below
from grove_client import GroveError, Sender, Unavailable
from harness import wait_until
from site_steps import apply, await_round, campus_of, present


@pytest.mark.parametrize("binding", [False, True])
def test_its_segment_is_free_though_its_process_has_ended(clusters: Clusters, binding: bool) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    end_while_cut_off(site)
    Sender(site.dir, ["x"], binding=binding).close(30)


def test_the_token_in_its_error_frees_the_segment(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    Sender(site.dir, ["x"], binding=True, token=end_while_cut_off(site)).close(30)
    Sender(site.dir, ["x"], binding=True).close(30)


def test_no_sender_ends_the_lease_of_one_that_is_attaching(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)

    class Copied(Sender):
        def _attach(self, timeout_s: Optional[float]) -> None:
            super()._attach(timeout_s)
            shutil.copytree(site.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "logs"))
            with pytest.raises(GroveError, match="held"):
                Sender(site.dir, ["x"])

    Copied(site.dir, ["x"], binding=True).abandon()
    for directory in site.dir, tmp_path / "copy":
        with pytest.raises(GroveError, match="held"):
            Sender(directory, ["x"])


def test_a_token_that_is_taken_from_the_error_keeps_its_lease(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    Sender(site.dir, ["x"], binding=True, token=end_while_cut_off(site)).abandon()
    with pytest.raises(GroveError, match="held"):
        Sender(site.dir, ["x"])


def test_its_segment_is_free_after_an_edit_has_removed_its_other_sensor(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y", "z"]}), "--replicas", 1)
    site.fault("kill", "r-b")

    class Killed(Sender):
        def _attach(self, timeout_s: Optional[float]) -> None:
            wait_until(lambda: self._native.segments()[0].attached, "the first segment")
            self.abandon()
            raise Unavailable("as if its process had ended")

        def _give_back(self, attempt: object, timeout_s: Optional[float]) -> str:
            return ""

    with pytest.raises(Unavailable):
        Killed(site.dir, ["x", "y"], binding=True)
    site.fault("start", "r-b")
    apply(site, campus_of({"a": ["x"], "b": ["z"]}))
    Sender(site.dir, ["x"], binding=True, attach_timeout_s=30).close(30)


def test_until_then_the_status_names_the_segment_that_rounds_wait_for(clusters: Clusters) -> None:
    """The collector cannot tell this sender from one that has acknowledged readings."""
    site = clusters.up(campus_of({"a": ["x"], "b": ["y", "z"]}, grace_s=1), "--replicas", 1)
    end_while_cut_off(site)
    last = present(site) + 10
    assert set(site.send((last, name, 1) for name in "yz").values()) == {"saved"}
    await_round(site, 40)
    wait_until(lambda: "grove retire --segment a" in site.run("status", check=False).stdout, "the status")
    assert final_below(site) <= last
    Sender(site.dir, ["x"]).close(30)
    wait_until(lambda: final_below(site) > last, "the round to be final")
