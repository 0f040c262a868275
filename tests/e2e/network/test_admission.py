"""Who gets into a running relay or replica, and what bad peers cost it."""
import json
import os
import random
import shutil
import signal
import socket
import ssl
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Optional

import pytest

from clusters import Clusters
from gateway_harness import final_below
from harness import Cluster, small_campus, wait_until
from minimal_source import ACTIVE, RELEASED, VERSION, MinimalSource, WrongVersion
from site_steps import await_round, campus_of


@pytest.fixture(scope="module")
def site(module_clusters: Clusters) -> Cluster:
    """A ring: collector, f1, f2, f3, f4. Relay f1 serves the segments bus1 and bus4."""
    return module_clusters.up(small_campus(floors=4))


def dial(cluster: Cluster, node: str) -> socket.socket:
    listener = json.loads((cluster.dir / node / "settings.json").read_text())["listen"][0]
    return socket.create_connection((listener["host"], listener["port"]), timeout=20)


def tls_context(cluster: Cluster, keys: Optional[Path]) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=cluster.dir / "keys/authority.pem")
    context.verify_flags |= ssl.VERIFY_X509_STRICT  # As in Python 3.13.
    context.check_hostname = False
    if keys:
        context.load_cert_chain(keys / "certificate.pem", keys / "key.pem")
    return context


def connect(cluster: Cluster, node: str, identity: str) -> ssl.SSLSocket:
    return tls_context(cluster, cluster.dir / identity).wrap_socket(dial(cluster, node))


def stays_open(connection: socket.socket, patience_s: float = 2) -> bool:
    """By default, for well under the 10 s that a source has to say hello."""
    connection.settimeout(patience_s)
    try:
        while connection.recv(4096):
            pass
    except TimeoutError:
        return True
    except (ssl.SSLError, ConnectionError):
        pass
    return False


def is_refused(cluster: Cluster, node: str, context: ssl.SSLContext) -> bool:
    """It sends no frame, so the key is the only reason to close."""
    try:
        with context.wrap_socket(dial(cluster, node)) as connection:
            return not stays_open(connection)
    except (ssl.SSLError, ConnectionError):
        return True


def is_granted(cluster: Cluster, connection: socket.socket, segment: str) -> bool:
    """Whether a Hello for the segment's sensors gets a lease, rather than a closed connection."""
    with suppress(ssl.SSLError, ConnectionError):
        return MinimalSource(cluster.dir, segment, connection).hello(range(0)).state == ACTIVE
    return False


def is_served(cluster: Cluster, segment: str) -> bool:
    """By relay f1."""
    with connect(cluster, "relays/f1", f"segments/{segment}") as connection:
        return is_granted(cluster, connection, segment)


def expect_closed(connection: socket.socket, after_sending: bytes) -> None:
    try:
        connection.sendall(after_sending)
        assert not stays_open(connection)
    except (ssl.SSLError, ConnectionError):
        pass
    connection.close()


def peak_resident_mb(cluster: Cluster, name: str) -> float:
    status = Path(f"/proc/{cluster.nodes()[name]['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) / 1024


@pytest.mark.parametrize("segment", ["bus1", "bus4"])
def test_a_key_opens_its_home_and_its_failover_relay(site: Cluster, segment: str) -> None:
    assert not is_refused(site, "relays/f1", tls_context(site, site.dir / "segments" / segment))
    assert is_served(site, segment)


@pytest.mark.parametrize("node, identity", [("relays/f1", "segments/bus2"), ("relays/f1", "relays/f3"),
                                            ("replicas/1", "relays/f2"), ("replicas/1", "segments/bus1")])
def test_a_key_opens_no_other_link(site: Cluster, node: str, identity: str) -> None:
    assert is_refused(site, node, tls_context(site, site.dir / identity))


@pytest.mark.parametrize("node", ["relays/f1", "replicas/1"])
def test_no_certificate_is_refused(site: Cluster, node: str) -> None:
    assert is_refused(site, node, tls_context(site, None))


@pytest.mark.parametrize("node, identity", [("relays/f1", "segments/bus1"), ("replicas/1", "replicas/2")])
def test_the_right_name_from_another_authority_is_refused(site: Cluster, clusters: Clusters, node: str,
                                                          identity: str) -> None:
    other = clusters.prepare(site.campus())
    other.run("init", other.campus_file)
    assert is_refused(site, node, tls_context(site, other.dir / identity))


def test_older_tls_and_plain_frames_are_refused(site: Cluster) -> None:
    context = tls_context(site, site.dir / "segments/bus1")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    assert is_refused(site, "relays/f1", context)
    expect_closed(dial(site, "relays/f1"), bytes([1, 0]) * 100)


def test_only_replicas_pass_for_the_host_name_that_http_clients_check(site: Cluster) -> None:
    context = tls_context(site, site.dir / "segments/bus1")
    context.check_hostname = True
    context.wrap_socket(dial(site, "replicas/1"), server_hostname="grove-replica").close()
    with pytest.raises(ssl.SSLCertVerificationError):
        context.wrap_socket(dial(site, "relays/f1"), server_hostname="grove-replica")


def test_keys_are_for_their_owner_only(site: Cluster) -> None:
    secrets = [*site.dir.glob("*/*/key.pem"), site.dir / "keys/authority.key", site.dir / "keys/api.token"]
    assert len(secrets) == 4 + 4 + 3 + 2
    assert [path for path in secrets if path.stat().st_mode & 0o077] == []


def test_a_source_cannot_report_another_segments_sensors(cluster: Cluster) -> None:
    for name in ("certificate.pem", "key.pem"):  # Relay f1 serves both segments.
        shutil.copy(cluster.dir / "segments/bus3" / name, cluster.dir / "segments/bus1" / name)
    sent = cluster.run("send", "-", stdin="round,sensor,value\n0,f1-t.0,20\n0,f2-t.0,20\n", check=False)
    assert sorted(sent.stdout.splitlines()[1:]) == ["0,f1-t.0,refused:not_allowed", "0,f2-t.0,saved"]


@pytest.mark.parametrize("node, identity", [("relays/f1", "segments/bus1"), ("relays/f1", "relays/f2"),
                                            ("replicas/1", "relays/f1"), ("replicas/1", "replicas/2")])
def test_bad_frames_are_closed_and_stop_no_node(cluster: Cluster, node: str, identity: str) -> None:
    noise = random.Random(1)
    too_long = b"\xff" * 16
    for message_type in [*range(20), 200]:
        frame = bytes([41, message_type]) + noise.randbytes(40)
        expect_closed(connect(cluster, node, identity), frame + too_long)
    cluster.send_and_check(range(5))
    assert all(Path(f"/proc/{node['pid']}/exe").exists() for node in cluster.nodes().values())


def test_a_source_that_follows_the_protocols_page_is_served(cluster: Cluster) -> None:
    with connect(cluster, "relays/f1", "segments/bus1") as connection:
        source = MinimalSource(cluster.dir, "bus1", connection)
        generation = source.hello(range(0)).generation
        for number in range(3):
            source.save(generation, number, ["21.5", str(number)])
        assert source.hello(range(3, 3), goodbye=True).state == RELEASED
    assert [row["sum"] for row in cluster.results() if row["count"]] == ["21.50", "22.50", "23.50"]


def test_rounds_wait_for_a_binding_source_while_it_is_of_another_release(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}, grace_s=1), "--replicas", 1)
    with connect(site, "relays/r-a", "segments/a") as connection:
        source = MinimalSource(site.dir, "a", connection, binding=True)
        assert source.hello(range(0)).state == ACTIVE
    for version in (1, 5, 6, 7, VERSION + 1):
        with connect(site, "relays/r-a", "segments/a") as connection:
            source.reconnect(connection, version)
            with pytest.raises(WrongVersion, match="different releases.*keeps its readings"):
                source.hello(range(1))
    assert "different releases" in (site.dir / "logs/r-a.log").read_text()
    assert site.send([(0, "y", 2), (1, "y", 2)]) == {(0, "y"): "saved", (1, "y"): "saved"}
    await_round(site, 30)  # Three graces.
    assert final_below(site) == 0
    with connect(site, "relays/r-a", "segments/a") as connection:
        source.reconnect(connection)
        source.save(source.hello(range(1)).generation, 0, ["7"])
    assert sorted(row["sum"] for row in site.final_results(0)) == ["2.00", "7.00"]


@pytest.mark.parametrize("message_type", [39, 41])
def test_the_report_of_an_earlier_gateway_is_refused_by_its_version(site: Cluster, message_type: int) -> None:
    """Such a report began with an empty ticket."""
    with connect(site, "relays/f1", "segments/bus1") as connection:
        connection.sendall(bytes([5, message_type, 0, 0, 0, 1]))
        assert b"different releases" in connection.makefile("rb").read()


def test_a_sources_bad_frame_leaves_other_connections_open(site: Cluster) -> None:
    with connect(site, "relays/f1", "segments/bus1") as bystander:
        expect_closed(connect(site, "relays/f1", "segments/bus1"), b"\xff" * 16)
        assert is_granted(site, bystander, "bus1")


def test_a_source_that_never_speaks_is_closed(site: Cluster) -> None:
    with connect(site, "relays/f1", "segments/bus1") as connection:
        assert not stays_open(connection, patience_s=20)


def test_idle_and_surplus_connections_cost_little_and_lock_nobody_out(clusters: Clusters) -> None:
    cluster = clusters.up(small_campus(floors=1))
    before_mb = peak_resident_mb(cluster, "f1")
    context = tls_context(cluster, cluster.dir / "segments/bus1")
    with ExitStack() as surplus:
        for _ in range(600):
            surplus.enter_context(context.wrap_socket(dial(cluster, "relays/f1")))
    wait_until(lambda: is_served(cluster, "bus1"), "room for the segment")
    with ExitStack() as idle:
        for index in range(800):  # Half say nothing, and half stop inside their first message.
            idle.enter_context(dial(cluster, "relays/f1")).sendall(b"\x16\x03\x01\x3f\xff" * (index % 2))
        cluster.send_and_check(range(5))
    assert peak_resident_mb(cluster, "f1") - before_mb < 6


def test_a_relay_keeps_its_settings_when_the_new_ones_are_broken(cluster: Cluster) -> None:
    settings = cluster.dir / "relays/f1/settings.json"
    good = settings.read_text()
    settings.write_text("{")
    os.kill(cluster.nodes()["f1"]["pid"], signal.SIGHUP)
    wait_until(lambda: "kept the old settings" in (cluster.dir / "logs/f1.log").read_text(), "a note")
    settings.write_text(good)
    assert is_served(cluster, "bus1")


@pytest.mark.parametrize("folder, guard", [("segments/bus2", "relays/f2"), ("relays/f2", "replicas/1")])
def test_a_name_that_returns_does_not_revive_its_key(clusters: Clusters, tmp_path: Path, folder: str,
                                                     guard: str) -> None:
    cluster = clusters.up(small_campus(floors=2))
    first, name = cluster.campus_file.read_text(), Path(folder).name
    lost = shutil.copytree(cluster.dir / folder, tmp_path / "lost")
    for text in (first.replace(f'"{name}"', '"renamed"'), first):
        cluster.campus_file.write_text(text)
        cluster.run("apply", cluster.campus_file)
    wait_until(lambda: cluster.status()["ready"], "every relay to be in the plan")
    cluster.send_and_check(range(3))
    assert is_refused(cluster, guard, tls_context(cluster, lost))
    log = cluster.dir / "logs" / {"relays/f2": "f2.log", "replicas/1": "collector-1.log"}[guard]

    def is_logged() -> bool:
        is_refused(cluster, guard, tls_context(cluster, lost))
        return f"{name} has a key from before that name was retired" in log.read_text()

    wait_until(is_logged, "the reason in the log")


def test_a_restore_does_not_revive_a_key(clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up(small_campus(floors=2), "--replicas", 1)
    first = cluster.campus_file.read_text()
    lost = shutil.copytree(cluster.dir / "segments/bus2", tmp_path / "lost")
    cluster.run("backup", tmp_path / "backup")
    for text in (first.replace('"bus2"', '"renamed"'), first):
        cluster.campus_file.write_text(text)
        cluster.run("apply", cluster.campus_file)
    cluster.fault("kill", "collector-1")
    cluster.run("restore", tmp_path / "backup")
    cluster.fault("start", "collector-1")
    cluster.run("apply", cluster.campus_file)
    wait_until(lambda: cluster.status()["ready"], "every relay to be in the plan")
    cluster.send_and_check(range(3))

    def is_shut_out() -> bool:
        return is_refused(cluster, "relays/f2", tls_context(cluster, lost)) and (
            "bus2 has a key from before" in (cluster.dir / "logs/f2.log").read_text())

    wait_until(is_shut_out, "the lost key to be turned away")
