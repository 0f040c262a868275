"""An outage of the whole campus uses up nobody's grace."""
from clusters import Clusters
from gateway_harness import final_below
from grove_client import Sender
from harness import wait_until
from site_steps import apply, await_round, campus_of, pause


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


def test_a_sender_that_closes_after_an_edit_is_not_taken_for_an_outage(clusters: Clusters) -> None:
    campus = campus_of({"s": list("abcd"), "t": ["z"]}, grace_s=2)
    site = clusters.up(campus, "--replicas", 1)
    with Sender(site.dir, list("abcd")) as most:
        most.send_at(None, [1] * 4).wait(30)
        campus["segments"][0]["sensors"][0]["tags"]["id"] = "renamed"
        apply(site, campus)
        await_round(site, 1)
        most.send_at(None, [1] * 4).wait(30)
    closed_in = await_round(site, 5)
    with Sender(site.dir, ["z"]) as other:
        wait_until(lambda: other.send_at(None, [1]).wait(30) and final_below(site) > closed_in, "finality")


def test_no_grace_runs_while_most_are_gone_beside_a_live_sender(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": list("abcde")}, grace_s=3), "--replicas", 1)
    most, behind = Sender(site.dir, list("abc")), Sender(site.dir, ["d"])
    with Sender(site.dir, ["e"]) as live:
        behind.send(0, [1])
        for number in 0, 1:
            most.send(number, [1, 1, 1])
            live.send(number, [1])
        for sender in most, behind, live:
            sender.flush(30)
        most.abandon()
        behind.abandon()
        pause(12)
        assert final_below(site) == 1


def test_an_edit_starts_no_grace_while_most_are_gone(clusters: Clusters) -> None:
    campus = campus_of({"s": list("abcd"), "t": ["e"], "u": ["f", "g"]}, grace_s=2)
    site = clusters.up(campus, "--replicas", 1)
    most, untouched = Sender(site.dir, list("abcd")), Sender(site.dir, ["e"])
    with Sender(site.dir, ["f", "g"]) as live:
        most.send(0, [1] * 4)
        untouched.send(0, [1])
        for number in range(3):
            live.send(number, [1, 1])
        for sender in most, untouched, live:
            sender.flush(30)
        most.abandon()
        untouched.abandon()
        campus["segments"][0]["sensors"][0]["tags"]["id"] = "renamed"
        apply(site, campus)
        pause(10)
        assert final_below(site) == 1
