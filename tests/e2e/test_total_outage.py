"""An outage of the whole campus uses up nobody's grace."""
from conftest import Clusters
from gateway_harness import final_below
from grove_client import Sender
from site_steps import campus_of, pause


def test_no_grace_runs_while_every_segment_is_cut(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["a", "b", "c"], "t": ["d"]}, grace_s=3), "--replicas", 1,
                       "--links", "kernel")
    most, behind = Sender(site.dir, ["a", "b", "c"]), Sender(site.dir, ["d"])
    try:
        behind.send(0, [1])
        most.send(0, [1, 1, 1])
        most.send(1, [1, 1, 1])
        for sender in most, behind:
            sender.flush(30)
        for segment in "s", "t":
            site.fault("cut", segment)
        pause(8)
        assert final_below(site) == 1
    finally:
        for sender in most, behind:
            sender.abandon()
