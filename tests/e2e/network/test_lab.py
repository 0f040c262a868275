"""grove up, start and down."""
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Iterator
from urllib.parse import urlparse

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from harness import GROVE, Cluster, first_ports, grove, is_running, small_campus, wait_until


def running(cluster: Cluster) -> list[str]:
    return [name for name, node in cluster.nodes().items() if is_running(node["pid"])]


def stop_and_lose_every_log(cluster: Cluster) -> None:
    """Nobody can lead after this, so the next `up` keeps waiting."""
    cluster.down()
    for replica in (1, 2, 3):
        cluster.fault("wipe", f"collector-{replica}")


def namespaces(cluster: Cluster) -> list[Path]:
    settings = json.loads((cluster.dir / "relays" / "f1" / "settings.json").read_text())
    return [Path(endpoint["network_namespace"]) for endpoint in (settings["listen"][0], settings["peers"][0])]


@pytest.mark.parametrize("options", [(), ("--replicas", 1), ("--links", "kernel")], ids=str)
def test_results_survive_down_and_up(clusters: Clusters, options: tuple[object, ...]) -> None:
    cluster = clusters.up(None, *options)
    roles = [node["role"] for node in cluster.nodes().values()]
    assert roles == ["collector"] * (1 if 1 in options else 3) + ["relay"] * 3
    assert cluster.status()["ready"]
    cluster.send_and_check(range(0, 5))
    before = cluster.final_results(4)

    cluster.fault("pause", "f2")
    cluster.down()
    assert running(cluster) == []
    if "kernel" in options:
        assert not any(namespace.exists() for namespace in namespaces(cluster))

    cluster.up()
    if "kernel" in options:
        assert all(namespace.exists() for namespace in namespaces(cluster))
    assert cluster.final_results(4) == before
    cluster.send_and_check(range(5, 10))


def test_up_starts_only_what_is_down(cluster: Cluster) -> None:
    before = cluster.nodes()
    cluster.fault("kill", "f2")
    cluster.up()
    assert [name for name, node in cluster.nodes().items() if node["pid"] != before[name]["pid"]] == ["f2"]
    assert "already running" in cluster.run("start", "f2", check=False).stderr
    assert "no node is named" in cluster.run("start", "f9", check=False).stderr


def test_a_copy_of_a_directory_runs_beside_it(clusters: Clusters, cluster: Cluster) -> None:
    cluster.send_and_check(range(0, 3))
    cluster.down()
    copy = clusters.prepare()
    shutil.copytree(cluster.dir, copy.dir)
    cluster.up()
    copy.up()
    copy.send_and_check(range(3, 6))
    copy.down()
    assert len(running(cluster)) == 6
    cluster.send_and_check(range(3, 6))


def test_a_resume_moves_off_a_port_that_was_taken(cleanup: ExitStack, clusters: Clusters) -> None:
    cluster = clusters.prepare()
    del first_ports[cluster.dir]
    cluster.up()
    gateway = Gateway(cleanup, cluster, *HTTP).ready()
    old_url = cluster.api_urls()[0]
    cluster.down()
    with socket.create_server(("127.0.0.1", urlparse(old_url).port)):
        cluster.up()
        assert old_url not in cluster.api_urls()
    assert gateway.write("f1-t.0 value=1") == 204
    assert gateway.tally(1) == {"saved": 1}


def test_the_apis_follow_a_given_first_port(cluster: Cluster) -> None:
    assert [urlparse(url).port for url in cluster.api_urls()] == [
        first_ports[cluster.dir] + replica for replica in (1, 2, 3)]


def test_a_reused_pid_is_never_signalled(cluster: Cluster) -> None:
    cluster.fault("kill", "f1")
    nodes = cluster.nodes()
    with subprocess.Popen(["tail", cluster.dir / "relays/f1/settings.json", "--follow"]) as other:
        try:
            nodes["f1"]["pid"] = other.pid
            (cluster.dir / "nodes.json").write_text(json.dumps(list(nodes.values())))
            assert "not running" in cluster.run("fault", "kill", "f1", check=False).stderr
            cluster.down()
            assert other.poll() is None
        finally:
            other.kill()


def test_a_failed_start_names_the_node_and_leaves_nothing(clusters: Clusters) -> None:
    cluster = clusters.up(None, "--links", "kernel")
    cluster.down()
    (cluster.dir / "relays/f3/key.pem").write_text("not a key")
    failed = cluster.run("up", cluster.campus_file, check=False)
    assert failed.returncode != 0 and '"f3" stopped' in failed.stderr and "key.pem" in failed.stderr
    assert running(cluster) == []
    assert not any(namespace.exists() for namespace in namespaces(cluster))


def test_ctrl_c_leaves_nothing(cluster: Cluster) -> None:
    stop_and_lose_every_log(cluster)
    with subprocess.Popen([GROVE, "up", cluster.campus_file, "--dir", cluster.dir]) as up:
        wait_until(lambda: len(running(cluster)) == 6, "the nodes to start")
        up.send_signal(signal.SIGINT)
        assert up.wait(30) != 0
    assert running(cluster) == []


def test_a_resume_refuses_another_campus_or_replica_count(clusters: Clusters, cluster: Cluster) -> None:
    other = clusters.prepare(small_campus(floors=4)).campus_file
    assert "grove apply" in cluster.run("up", other, check=False).stderr
    assert "--replicas 3" in cluster.run("up", cluster.campus_file, "--replicas", 1, check=False).stderr
    assert len(running(cluster)) == 6


def test_odd_names_and_a_relay_with_no_path_are_fine(clusters: Clusters) -> None:
    campus = json.loads(json.dumps(small_campus()).replace('"f1"', '"a+b (c)"').replace('"f2"', '"étage #2"'))
    campus["relays"].append("spare")
    clusters.up(campus).send_and_check(range(0, 2))


def test_relays_that_start_together_have_their_own_command_line_session_and_log(cluster: Cluster) -> None:
    relays = [node for node in cluster.nodes().values() if node["role"] == "relay"]
    assert len(relays) > 1
    for relay in relays:
        _, settings = Path(f"/proc/{relay['pid']}/cmdline").read_text().rstrip("\0").split("\0")
        assert Path(settings).parent.name == relay["name"]
        assert os.getsid(relay["pid"]) == relay["pid"]
        log = (cluster.dir / "logs" / f"{relay['name']}.log").read_text()
        assert re.findall(r"relay (.*) started", log) == [relay["name"]]


def test_a_relay_log_that_cannot_be_written_is_named_and_leaves_nothing(cluster: Cluster) -> None:
    cluster.down()
    log = cluster.dir / "logs" / "f2.log"
    log.unlink()
    log.mkdir()
    failed = cluster.run("up", cluster.campus_file, check=False)
    assert failed.returncode != 0 and f"cannot write {log}" in failed.stderr
    search = ["pgrep", "--full", re.escape(str(cluster.dir))]
    wait_until(lambda: subprocess.run(search, capture_output=True).returncode == 1, "no relay is left")


@pytest.fixture
def open_folder() -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o777)
        yield Path(name)


@pytest.mark.skipif(os.geteuid() != 0, reason="the other tests already run without root")
def test_loopback_needs_no_root(open_folder: Path) -> None:
    for program in ("grove", "grove-relay", "grove-collector", "grove-upgrade"):
        shutil.copy(GROVE.with_name(program), open_folder)
    (open_folder / "campus.json").write_text(json.dumps(small_campus()))

    def up(*options: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(["./grove", "up", "campus.json", "--dir", "run", *options], cwd=open_folder,
                              user="nobody", capture_output=True, text=True)
    try:
        assert "needs root" in up("--links", "kernel").stderr
        assert "http://127.0.0.1:" in up().stdout
    finally:
        grove("down", "--dir", open_folder / "run")


def test_a_start_that_runs_out_of_time_says_why_and_leaves_nothing(cluster: Cluster) -> None:
    stop_and_lose_every_log(cluster)
    failed = cluster.run("up", cluster.campus_file, "--timeout", 1, check=False)
    assert failed.returncode != 0 and "not ready after 1 s" in failed.stderr and "log" in failed.stderr
    assert running(cluster) == []
