"""grove rotate and grove revoke, on running nodes."""
import json
import shutil
import socket
from pathlib import Path

import pytest

from clusters import Clusters, Machines
from grove_client import Sender, Unavailable
from harness import Cluster, grove, own_loopback, sensor_names, small_campus, wait_until, with_addresses
from key_rotation import accepts, reload


@pytest.fixture
def running(clusters: Clusters, machines: Machines) -> Cluster:
    site = clusters.prepare(with_addresses(small_campus(floors=2)))
    site.run("init", site.campus_file)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()
    site.send_and_check(range(3))
    return site


def connected_replicas(site: Cluster) -> list[int]:
    return [one["number"] for one in site.status()["replica"]["replicas"] if one["connected"]]


def test_a_relays_old_key_is_shut_out_and_no_reading_is_lost(running: Cluster, machines: Machines) -> None:
    names = sensor_names(running.campus())
    with Sender(running.dir, names) as sender:
        assert "grove-relay@f1" in running.run("rotate", "f1").stdout
        reload(running, machines, "1", "2", "3", "f2")
        wait_until(lambda: running.status()["relays"]["failed"]["names"] == ["f1"], "f1 to be shut out")
        assert sender.send(3, [1] * len(names)).wait(30).unsaved == {}
        reload(running, machines, "f1")
        wait_until(lambda: running.status()["ready"], "the new key to be accepted")
    running.send_and_check(range(4, 6))


def test_a_segments_old_key_is_shut_out(running: Cluster, machines: Machines, tmp_path: Path) -> None:
    stolen = shutil.copytree(running.dir, tmp_path / "stolen")
    running.run("rotate", "bus1")
    reload(running, machines)
    running.send_and_check(range(3, 6))
    with pytest.raises(Unavailable):
        Sender(stolen, ["f1-t.0"], attach_timeout_s=2)


def test_a_replica_that_moves_gets_a_new_key(running: Cluster, machines: Machines) -> None:
    old_key, campus = (running.dir / "replicas/3/key.pem").read_text(), running.campus()
    campus["addresses"]["collector-3"] = own_loopback(9)
    running.campus_file.write_text(json.dumps(campus))
    running.run("apply", running.campus_file)
    assert (running.dir / "replicas/3/key.pem").read_text() != old_key
    # The old machine takes the new address, but has the old key.
    shutil.copy(running.dir / "replicas/3/settings.json", machines.root / "3")
    machines.restart("3")
    reload(running, machines, "1", "2", "f1", "f2")
    running.send_and_check(range(3, 6))
    wait_until(lambda: connected_replicas(running) == [1, 2], "the old key to be refused")
    reload(running, machines, "3")
    wait_until(lambda: connected_replicas(running) == [1, 2, 3], "the new key to be accepted")


@pytest.mark.parametrize("kind", ["api", "read"])
def test_a_token_works_until_it_is_revoked(running: Cluster, machines: Machines, kind: str) -> None:
    file = running.dir / f"keys/{kind}.token"
    old = file.read_text()
    assert "no earlier token" in running.run("revoke", check=False).stderr
    for _ in range(2):
        running.run("rotate", "--token", kind)
    running.run("rotate", "f1")  # The directory's own commands work before the replicas have heard.
    reload(running, machines)
    wait_until(lambda: all(accepts(running, file.read_text())), "the new token to work")
    assert all(accepts(running, old))
    grove("backup", machines.root / "backup", "--settings", machines.root / "1/settings.json")
    running.run("revoke")
    reload(running, machines)
    wait_until(lambda: not any(accepts(running, old)), "the old token to be refused")
    running.send_and_check(range(3, 6))


def test_a_rotation_closes_open_streams(cluster: Cluster) -> None:
    host, port = cluster.api_urls()[0].removeprefix("http://").split(":")
    with socket.create_connection((host, int(port)), timeout=30) as stream:
        stream.sendall(b"GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert stream.recv(12) == b"HTTP/1.1 200"
        cluster.run("rotate", "--token", "api")
        wait_until(lambda: not stream.recv(65536), "the stream to end")


def test_a_new_authority_shuts_out_all_that_the_old_one_signed(running: Cluster, machines: Machines,
                                                               tmp_path: Path) -> None:
    stolen = shutil.copytree(running.dir, tmp_path / "stolen")
    running.run("rotate", "--authority")
    assert (stolen / "keys/authority.key").read_text() != (running.dir / "keys/authority.key").read_text()
    reload(running, machines)
    running.send_and_check(range(3, 6))
    with pytest.raises(Unavailable):
        Sender(stolen, ["f1-t.0"], attach_timeout_s=2)


def test_a_lab_takes_new_keys_by_itself(cluster: Cluster) -> None:
    assert 'did you mean "collector-1"' in cluster.run("rotate", "colector-1", check=False).stderr
    keys = {key: key.read_text() for key in cluster.dir.glob("*/*/key.pem")}
    cluster.run("rotate", "--all-keys")
    assert len(keys) == 9 and all(key.read_text() != old for key, old in keys.items())
    cluster.send_and_check(range(3))
    assert "Nothing differs" in cluster.run("apply", cluster.campus_file).stdout
