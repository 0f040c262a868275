"""grove up --hosts, with a network namespace for each host."""
import json
import shutil
import subprocess

import pytest

from clusters import Clusters
from harness import Cluster, small_campus, wait_until
from namespace_hosts import ADDRESSES, start, start_all


@pytest.mark.parametrize("links", ["paced", "kernel"])
def test_hosts_share_a_campus_and_one_is_replaced(hosts: list[Cluster], links: str) -> None:
    fresh_copy = shutil.copytree(hosts[1].dir, f"{hosts[1].dir}-fresh")
    start_all(hosts, links)
    shares = [list(host.nodes()) for host in hosts]
    assert [share[0] for share in shares[:3]] == ["collector-1", "collector-2", "collector-3"]
    assert sorted(sum(shares, []))[3:] == hosts[0].campus()["relays"]
    hosts[3].send_and_check(range(0, 5))

    hosts[1].down()
    shutil.rmtree(hosts[1].dir)
    shutil.rmtree(f"{hosts[1].dir}-disk")
    shutil.copytree(fresh_copy, hosts[1].dir)
    start(hosts[1], 1, links)
    hosts[1].send_and_check(range(5, 10))

    hosts[0].fault("kill", "collector-1")
    assert ADDRESSES[0] in hosts[2].run("start", "collector-1", check=False).stderr
    hosts[0].run("start", "collector-1")
    for host in hosts:
        host.campus_file.write_text(json.dumps(small_campus(floors=7)))
        host.run("apply", host.campus_file)
    hosts[2].send_and_check(range(10, 15))
    assert len(hosts[0].final_results(14)) == 10 * 6 + 5 * 7

    listing = [*hosts[0].prefix, "sh", "-c", "ip -br link && nft list tables"]
    assert (b"grove" in subprocess.check_output(listing)) == (links == "kernel")
    hosts[0].down()
    assert b"grove" not in subprocess.check_output(listing)


def test_a_cut_between_hosts_crosses_the_kernel_link(hosts: list[Cluster]) -> None:
    start_all(hosts, "kernel")
    for host in hosts:
        host.fault("cut", "f3")
    wait_until(lambda: hosts[0].status()["relays"]["failed"]["names"] == ["f3"], "the cut to be noticed")


def test_hosts_need_shared_keys(clusters: Clusters) -> None:
    host = clusters.prepare()
    refused = host.run("up", host.campus_file, "--hosts", "127.0.0.2,127.0.0.3", "--host-index", 0,
                       check=False)
    assert "grove init" in refused.stderr and not host.dir.exists()
