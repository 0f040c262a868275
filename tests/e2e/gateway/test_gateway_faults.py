"""What `grove gateway` acknowledges and counts through crashes, outages and a full disk."""
import resource
import socket
import time
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, QUICK, ROUND_MS, TOPIC, Broker, Gateway, counted, lines_from, now_ms
from harness import Cluster, small_campus, wait_until


def site_with_long_rounds(clusters: Clusters) -> Cluster:
    """Here nothing but a reading makes a gateway write."""
    return clusters.up({**small_campus(floors=1), "round_ms": 600_000}, "--replicas", 1)


def test_a_write_that_a_stop_cuts_short_may_be_tried_again(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP).ready()
    with socket.create_connection(("127.0.0.1", int(gateway.url().rsplit(":", 1)[1])), 30) as sender:
        sender.sendall(b"POST /write HTTP/1.1\r\nHost: 127.0.0.1\r\n"
                       b"Content-Length: 14\r\nExpect: 100-continue\r\n\r\n")
        assert sender.recv(1000).startswith(b"HTTP/1.1 100")
        gateway.process.terminate()
        assert sender.recv(1000)[:12] in (b"", b"HTTP/1.1 503")


def test_readings_outlast_crashes_while_the_collector_is_away(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 2).ready()
    site.down()
    start_ms = now_ms()
    assert gateway.write(*lines_from(start_ms, 20)) == 204
    gateway.crash()
    gateway.start()
    assert gateway.write(*lines_from(start_ms, 20, "f1-t.1")) == 204
    gateway.crash()
    site.up()
    gateway.start()
    assert gateway.tally(40) == {"saved": 40}
    assert counted(site, gateway) == (40, 40)


def test_a_restart_hears_again_the_verdicts_that_a_crash_lost(cleanup: ExitStack, clusters: Clusters) -> None:
    site = site_with_long_rounds(clusters)
    gateway = Gateway(cleanup, site, *HTTP).ready()
    assert gateway.write("f1-t.0 value=1", "f1-t.1 value=1") == 204
    assert gateway.tally(2) == {"saved": 2}
    gateway.crash()  # Verdicts alone are not worth a write.
    with max((site.dir / "gateways/bus1/journal").glob("*.records")).open("ab") as records:
        records.write(b"\x09torn")
    gateway.start()
    assert gateway.tally(4) == {"saved": 4}
    assert counted(site, gateway) == (2, 2)


def test_a_stream_with_crashes_counts_each_message_once(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *QUICK).ready()
    next_ms = now_ms()
    count = 0
    for crash in range(6):
        deadline = time.monotonic() + 0.3 + 0.3 * crash
        while time.monotonic() < deadline:
            broker.publish(TOPIC, f"1 {next_ms}")
            next_ms = max(next_ms + ROUND_MS, now_ms())
            count += 1
            time.sleep(max(0, next_ms - now_ms()) / 1000)
        gateway.crash()
        gateway.start()
    wait_until(lambda: len({line["round"] for line in gateway.verdicts()}) == count, "every verdict")
    assert set(gateway.tally(count)) == {"saved"}
    assert counted(site, gateway) == (count, count)


def test_a_backlog_older_than_the_lateness_is_not_late(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *QUICK).ready()
    gateway.process.terminate()
    assert gateway.process.wait() == 0
    start_ms = now_ms()
    broker.publish(TOPIC, *(f"1 {start_ms + ROUND_MS * step}" for step in range(40)))
    broker.process.terminate()
    broker.process.wait()
    gateway.start()
    time.sleep(4)
    broker.start()
    assert gateway.tally(40) == {"saved": 40}
    assert site.status()["sensors"]["expected"] == 2


def test_nothing_is_acknowledged_that_the_disk_refused(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    def journal() -> list[bytes]:
        assert gateway.ready().write() == 204  # Returns once the writes that have begun are done.
        return [file.read_bytes() for file in site.dir.glob("gateways/bus1/journal/*.records")]

    def is_quiet() -> bool:
        before = journal()
        time.sleep(0.5)
        return journal() == before

    def fill_disk() -> None:
        wait_until(is_quiet, "the writes that follow a start")
        resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, (0, 0))

    site = site_with_long_rounds(clusters)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *HTTP)
    fill_disk()
    assert gateway.write("f1-t.1 value=1") == 503
    assert gateway.process.wait(30) == 1
    gateway.start()
    fill_disk()
    broker.publish(TOPIC, 5)
    assert gateway.process.wait(30) == 1
    gateway.start()
    wait_until(lambda: gateway.metric("spooled_readings") == 1, "the broker to send it again")


def test_a_message_sent_again_after_a_lost_ack_counts_once(
    cleanup: ExitStack, site: Cluster, broker: Broker, tmp_path: Path
) -> None:
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--metrics", 0, *QUICK).ready()
    gateway.crash()
    broker.publish(TOPIC, 5)
    broker.process.terminate()
    broker.process.wait()
    before_ack = (tmp_path / "mosquitto.db").read_bytes()
    broker.start()
    gateway.start()
    assert gateway.tally(1) == {"saved": 1}
    broker.process.kill()
    broker.process.wait()
    (tmp_path / "mosquitto.db").write_bytes(before_ack)
    broker.start()
    assert gateway.tally(2) == {"saved": 1, "refused:duplicate": 1}
    gateway.logged("(?s)subscribed.*subscribed")
    broker.publish(TOPIC, 5)
    assert gateway.tally(3) == {"saved": 2, "refused:duplicate": 1}
    assert counted(site, gateway) == (2, 10)


def test_a_full_spool_pushes_back_and_loses_nothing(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    gateway = Gateway(
        cleanup, site, "--mqtt", broker.url, *HTTP, "--lateness", 2, "--spool-readings", 10
    ).ready()
    site.down()
    start_ms = now_ms()
    assert gateway.write(*lines_from(start_ms, 10)) == 204
    turned_away = lines_from(start_ms + 10 * ROUND_MS, 3)
    assert gateway.write(*turned_away) == 503
    time.sleep(0.3)
    broker.publish("grove/bus1/f1-t.1", f"1 {now_ms()}")
    time.sleep(3)
    assert gateway.metric("spooled_readings") == 10
    site.up()
    wait_until(lambda: gateway.write(*turned_away) == 204, "room in the spool")
    assert gateway.tally(14) == {"saved": 14}
