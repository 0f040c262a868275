"""Sources that are upgraded after the collector. $GROVE_0_9 names the program of release 0.9.0."""
import os
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from earlier_releases import release, upgrade
from gateway_harness import HTTP, QUICK, Gateway, final_below, now_ms, round_at, spawn
from grove_client import Sender
from harness import Cluster, wait_until
from site_steps import await_round, campus_of, final_rows, put

pytestmark = pytest.mark.skipif("GROVE_0_9" not in os.environ, reason="needs the program of 0.9.0")

CAMPUS = campus_of({"bus1": ["old"], "bus2": ["new"]}, grace_s=1)
# It sends rounds 0 to 9, and the next ten once the upgrade is done.
BINDING_SENDER = """
import os, sys, time
from grove_client import Sender
sender = Sender(sys.argv[1], ["old"], binding=True, token=77)
receipts = [sender.send(number, [number]) for number in range(10)]
sender.flush(60)
print("saved", flush=True)
while not os.path.exists(sys.argv[2]):
    time.sleep(0.02)
receipts += [sender.send(number, [number]) for number in range(10, 20)]
print("offered", flush=True)
time.sleep(600)
"""


def outlast_the_grace(site: Cluster, number: int) -> None:
    """Another source has passed that round, so only the old one holds it up."""
    site.send([(number, "new", 1)])
    await_round(site, 40)


def test_a_gateway_keeps_its_readings_until_it_is_upgraded(clusters: Clusters, cleanup: ExitStack) -> None:
    with release("GROVE_0_9"):
        site = clusters.up(CAMPUS, "--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, *QUICK).ready()
        put(gateway, old=1)
        gateway.tally(1)
        site.down()
    put(gateway, old=2)
    stopped_ms = now_ms()
    site.up()
    put(gateway, old=3)
    outlast_the_grace(site, round_at(site, now_ms()))
    put(gateway, old=4)
    assert final_below(site) <= round_at(site, stopped_ms)
    assert len(gateway.verdicts()) == 1
    assert "bus1 has a host of another release" in site.run("status", check=False).stdout

    upgrade(gateway)
    rows = final_rows(site, 0, await_round(site, 2), "--tag", "id=old")
    assert [(row["count"], float(row["sum"])) for row in rows] == [(1, 1), (1, 2), (1, 3), (1, 4)]


def test_rounds_wait_for_a_binding_sender_until_it_is_upgraded(clusters: Clusters, cleanup: ExitStack,
                                                               tmp_path: Path) -> None:
    library = Path(os.environ["GROVE_0_9"]).parents[1] / "clients/python/src"
    said, signal = tmp_path / "said", tmp_path / "upgraded"
    with release("GROVE_0_9"), said.open("w") as out:
        site = clusters.up(CAMPUS, "--replicas", 1)
        old = spawn(cleanup, ["env", f"PYTHONPATH={library}", sys.executable, "-c", BINDING_SENDER, site.dir,
                              signal], out)
        wait_until(lambda: "saved" in said.read_text(), "the first rounds")
        site.down()
    site.up()
    signal.touch()
    wait_until(lambda: "offered" in said.read_text(), "the later rounds")
    outlast_the_grace(site, 30)
    assert final_below(site) == 10 and old.poll() is None

    old.kill()
    old.wait()
    with Sender(site.dir, ["old"], binding=True, token=77, token_was_granted=True) as sender:
        receipts = [sender.send(number, [number]) for number in range(20)]
    assert not any(receipt.unsaved for receipt in receipts)
    rows = final_rows(site, 0, 20, "--tag", "id=old")
    assert [(row["round"], row["count"], float(row["sum"])) for row in rows] == [(n, 1, n) for n in range(20)]
