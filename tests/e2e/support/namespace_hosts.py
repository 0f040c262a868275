"""A campus over several hosts, each in a network namespace."""
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from clusters import Clusters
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
