"""A sensor has one source and one reading in a round, whatever id an edit gives it."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway, counted, now_ms, round_at
from grove_client import Sender, Unavailable
from site_steps import WIDER, apply, campus_of, present

SEGMENTS = {"a": ["x"], "b": ["y", "z"]}
EDITS = {"range": campus_of(SEGMENTS, metric=WIDER), "segment": campus_of({"a": [], "b": ["x", "y", "z"]})}


@pytest.mark.parametrize("kind", EDITS)
def test_a_binding_lease_excludes_others_after_an_edit(clusters: Clusters, kind: str) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    with Sender(site.dir, ["x"], binding=True) as first:
        apply(site, EDITS[kind])
        assert site.send([(0, "y", 1)]) == {(0, "y"): "saved"}
        with pytest.raises(Unavailable):
            Sender(site.dir, ["x"], binding=True, attach_timeout_s=1).close()
        assert site.send([(0, "x", 2)]) == {(0, "x"): "refused:held"}
        assert first.send(0, [1]).wait(30).verdicts == {"x": "saved"}
    with Sender(site.dir, ["x"], binding=True) as second:
        assert second.send(0, [2]).wait(30).verdicts["x"].startswith("refused")


def test_a_stopped_gateway_keeps_its_sensor_through_an_edit(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, *QUICK, segment="a").ready()
    site.fault("kill", "r-a")
    unix_ms = now_ms()
    assert gateway.write(f"x value=7 {unix_ms}") == 204
    gateway.crash()
    site.fault("start", "r-a")
    apply(site, campus_of({"a": ["x"]}, metric=WIDER))
    assert list(site.send([(round_at(site, unix_ms), "x", 7)]).values()) == ["refused:held"]
    gateway.start()
    gateway.tally(1)
    assert counted(site, gateway) == (1, 7)


@pytest.mark.parametrize("kind", EDITS)
@pytest.mark.parametrize("rounds_ahead", [5, 3000])
def test_a_reading_ahead_of_the_clock_keeps_its_round(
    clusters: Clusters, kind: str, rounds_ahead: int
) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    now = present(site)
    with Sender(site.dir, ["y", "z"]) as others:
        others.send(now, [1, 1]).wait(30)
        ahead = now + rounds_ahead
        assert site.send([(ahead, "x", 50)]) == {(ahead, "x"): "saved"}
        apply(site, EDITS[kind])
        assert site.send([(ahead, "x", 20)]) in ({(ahead, "x"): f"refused:{reason}"}
                                                 for reason in ("already_reported", "late"))
        if rounds_ahead > 5:
            soon = present(site) + 5
            assert site.send([(soon, "x", 20)]) == {(soon, "x"): "saved"}, "it is not locked out"
