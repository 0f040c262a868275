"""Rounds wait one grace for an upload that has ended before the others."""
import time

from clusters import Clusters
from gateway_harness import final_below
from harness import Cluster, wait_until
from site_steps import await_round, campus_of


def upload(site: Cluster, sensor: str, unix_s: int) -> list[str]:
    """Returns the row's round, sensor and verdict."""
    done = site.run("send", "-", stdin=f"time,sensor,value\n{unix_s},{sensor},7\n")
    return str(done.stdout).splitlines()[1].split(",")


def test_a_row_for_a_round_that_has_become_final_is_refused_and_changes_nothing(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}, 1000, grace_s=1), "--replicas", 1)
    await_round(site, 3)
    now = int(time.time())
    upload(site, "x", now - 1)
    last, _, verdict = upload(site, "y", now)
    assert verdict == "saved"
    ended = int(last) + 1
    wait_until(lambda: final_below(site) >= ended, "the last upload to be final")
    before = site.results("--to", ended)
    assert upload(site, "x", now)[2] == "refused:late"
    assert site.results("--to", ended) == before
