"""grove fault: each fault does what it says, and the cluster comes through."""
import os
from pathlib import Path

from clusters import Clusters
from harness import Cluster, is_running, wait_until


def failed_relays(cluster: Cluster) -> list[str]:
    names: list[str] = cluster.status()["relays"]["failed"]["names"]
    return names


def test_kill_pause_and_resume(cluster: Cluster) -> None:
    pid = cluster.nodes()["f2"]["pid"]
    cluster.fault("pause", "f2")
    assert ") T " in Path(f"/proc/{pid}/stat").read_text()
    wait_until(lambda: failed_relays(cluster) == ["f2"], "the pause to be noticed")
    cluster.fault("resume", "f2")
    wait_until(lambda: cluster.status()["ready"], "the relay to return")
    cluster.fault("kill", "f2")
    assert not is_running(pid)
    cluster.send_and_check(range(0, 3))
    cluster.run("start", "f2")
    wait_until(lambda: cluster.status()["ready"], "the relay to return")


def test_a_replica_returns_with_an_old_disk_or_none(cluster: Cluster) -> None:
    data_dir = cluster.nodes()["collector-2"]["data_dir"]
    assert "save-disk" in cluster.run("fault", "restore-disk", "collector-2", check=False).stderr
    cluster.fault("save-disk", "collector-2")
    cluster.send_and_check(range(0, 3))
    cluster.fault("wipe", "collector-2")
    assert os.listdir(data_dir) == []
    cluster.run("start", "collector-2")
    cluster.send_and_check(range(3, 6))
    cluster.fault("restore-disk", "collector-2")
    assert os.listdir(data_dir) != []
    cluster.run("start", "collector-2")
    cluster.send_and_check(range(6, 9))
    assert len(cluster.final_results(8)) == 9 * 3


def test_cuts_are_noticed_and_healed(clusters: Clusters) -> None:
    cluster = clusters.up(None, "--links", "kernel")
    cluster.fault("cut-from", "f1", "collector")
    cluster.send_and_check(range(0, 3))
    wait_until(lambda: cluster.status()["links"]["down"] == 1, "the one-way cut to be noticed")
    cluster.fault("heal", "collector", "f1")
    cluster.fault("cut", "f2")
    wait_until(lambda: failed_relays(cluster) == ["f2"], "the cut to be noticed")
    cluster.send_and_check(range(3, 6))
    cluster.fault("heal")
    wait_until(lambda: cluster.status()["links"]["down"] == 0, "the links to return")

    old_leader = cluster.leader()
    cluster.fault("cut", old_leader)
    cluster.send_and_check(range(6, 9))
    assert cluster.leader() != old_leader
    assert "no link joins" in cluster.run("fault", "cut", "f1", "f3", check=False).stderr
    assert "no node or segment" in cluster.run("fault", "cut", "f9", check=False).stderr


def test_link_faults_say_that_they_need_kernel_links(cluster: Cluster) -> None:
    for words in (("cut", "f1"), ("rate", "f1", "f2", 1)):
        assert "--links kernel" in cluster.run("fault", *words, check=False).stderr
