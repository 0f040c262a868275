"""A gateway with a directory of its own, whose segment an edit gives to another relay."""
import shutil
import signal
from contextlib import ExitStack

from clusters import Clusters, Machines
from edit_harness import acknowledge, one_segment, remote_gateway
from gateway_harness import readable
from harness import wait_until, with_addresses
from site_steps import apply


def test_a_gateway_finds_its_new_relay_by_itself(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(one_segment("f1"), "--replicas", 1)
    gateway = remote_gateway(cleanup, site)
    apply(site, one_segment("f2"))
    wait_until(lambda: "lost relay" in gateway.log_file.read_text(), "the old relay to turn it away")
    acknowledge(gateway, "f1-t.0")
    wait_until(lambda: readable(site) == 1, "the reading to count", 12)


def test_a_gateway_leaves_a_dead_relay_for_a_stated_address(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    campus = with_addresses(one_segment("f1"))
    site = clusters.prepare(campus)
    site.run("init", site.campus_file)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()
    gateway = remote_gateway(cleanup, site)
    shutil.rmtree(site.dir.with_name("own") / "relays")
    machines.processes["f1"].kill()
    acknowledge(gateway, "f1-t.0")
    campus["segments"][0]["relays"] = ["f2"]
    apply(site, campus)
    shutil.copy(site.dir / "relays/f2/settings.json", machines.root / "f2")
    machines.processes["f2"].send_signal(signal.SIGHUP)
    wait_until(lambda: readable(site) == 1, "the reading to count")
