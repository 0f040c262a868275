"""grove up --hosts, with a network namespace for each host."""
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import Clusters
from harness import Cluster, first_ports, kernel_links_available, small_campus, wait_until

ADDRESSES = [f"10.9.0.{number}" for number in (1, 2, 3, 4)]


def ip(*commands: str, inside: str = "") -> None:
    subprocess.run(["ip", *(["-netns", inside] if inside else []), "-batch", "-"], input="\n".join(commands),
                   text=True, check=True)


@pytest.fixture
def hosts(clusters: Clusters, request: pytest.FixtureRequest) -> list[Cluster]:
    """Each has its own copy of one `grove init`. Their network is a bridge that has only their addresses."""
    if not kernel_links_available():
        pytest.skip("hosts are network namespaces, which need root")
    switch, *names = [f"grove-test-{os.getpid()}-{name}" for name in ("switch", *range(len(ADDRESSES)))]
    ip(*(f"netns add {name}" for name in (switch, *names)))
    request.addfinalizer(lambda: ip(*(f"netns delete {name}" for name in (switch, *names))))
    request.addfinalizer(clusters.close)
    ip("link add name switch up type bridge", inside=switch)
    made = [clusters.prepare(small_campus(floors=6)) for _ in names]
    made[0].run("init", made[0].campus_file)
    for index, (host, name) in enumerate(zip(made, names)):
        ip(f"link add name port{index} up master switch type veth peer eth0 netns {name}", inside=switch)
        ip("link set lo up", "link set eth0 up", f"address add {ADDRESSES[index]}/24 dev eth0", inside=name)
        del first_ports[host.dir]  # Hosts must agree on them.
        host.prefix = ["nsenter", f"--net=/run/netns/{name}"]
        subprocess.run([*host.prefix, "sysctl", "--quiet", "net.ipv4.ip_forward=1"], check=True)
        if index > 0:
            shutil.copytree(made[0].dir, host.dir)
    return made


def start(host: Cluster, index: int, links: str) -> None:
    host.up("--hosts", ",".join(ADDRESSES), "--host-index", index, "--links", links,
            "--data-root", f"{host.dir}-disk")


def start_all(hosts: list[Cluster], links: str) -> None:
    with ThreadPoolExecutor(len(hosts)) as pool:
        list(pool.map(start, hosts, range(len(hosts)), [links] * len(hosts)))
    wait_until(lambda: hosts[0].status()["ready"], "every host")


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
