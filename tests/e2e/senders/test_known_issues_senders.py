"""Senders whose rows are refused although they have done nothing wrong."""
import time
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import final_below
from harness import Cluster, wait_until
from running_command import open_stream
from site_steps import apply, await_round, campus_of, present


def upload(site: Cluster, sensor: str, unix_s: int) -> str:
    done = site.run("send", "-", stdin=f"time,sensor,value\n{unix_s},{sensor},7\n")
    return str(done.stdout.splitlines()[1].split(",")[2])


@pytest.mark.xfail(raises=AssertionError, reason="the rounds between two uploads' ends become final")
def test_an_upload_goes_on_where_it_ended_before_the_others(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}, 1000, grace_s=1), "--replicas", 1)
    await_round(site, 3)
    now = int(time.time())
    upload(site, "x", now - 1)
    upload(site, "y", now)
    ended = site.status()["rounds"]["highest"]
    wait_until(lambda: final_below(site) >= ended, "the last upload to be final")
    assert upload(site, "x", now) == "saved"


@pytest.mark.xfail(raises=AssertionError, reason="a stream keeps the ids that its sensors had at its start")
def test_a_stream_goes_on_after_an_edit_of_bands(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    sender = open_stream(cleanup, site)
    sender.write(f"{present(site)},x,21")
    wait_until(sender.verdicts, "the first verdict")
    apply(site, campus_of({"s": ["x"]}, metric={"bands": [21]}), "--force")
    sender.write(f"{await_round(site, 2)},x,21")
    wait_until(lambda: len(sender.verdicts()) == 2, "the second verdict")
    assert sender.verdicts() == ["saved", "saved"]
