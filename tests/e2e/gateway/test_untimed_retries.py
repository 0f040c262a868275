"""A line without a timestamp counts once if the gateway can see that its answer was lost."""
import http.client
import socket
import ssl
import subprocess
from contextlib import ExitStack
from pathlib import Path
from urllib.request import urlopen

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, make_certificate, now_ms
from harness import SERVERS, Cluster, wait_until
from mqtt_hold_checks import is_held
from mqtt_moves import held, paused
from mqtt_peers import reset
from mqtt_steps import values
from site_steps import apply, await_round, campus_of, end, pause, put
from untimed_writes import LINE, SENSORS, ask, await_answer, counted, port_of, serve


@pytest.fixture
def site(clusters: Clusters) -> Cluster:
    return clusters.up(campus_of(SENSORS), "--replicas", 1)


@pytest.mark.parametrize("loss", ["unread", "pipelined"])
def test_a_retry_counts_once_and_the_next_equal_reading_counts(cleanup: ExitStack, site: Cluster,
                                                               loss: str) -> None:
    gateway = serve(cleanup, site)
    await_answer(ask(gateway, LINE, *["witness value=2"] * (loss == "pipelined"))).close()
    wait_until(lambda: values(site, "x"), "the first attempt to count")
    for status in 400, 204:
        await_round(site, 2)
        assert gateway.write(LINE) == status
    assert counted(site, gateway) == {"x": [21, 21]}


def test_a_write_that_was_given_up_gives_way_to_its_retry(cleanup: ExitStack, site: Cluster) -> None:
    gateway = serve(cleanup, site)
    with paused(gateway):
        ask(gateway, LINE).close()
        pause(0.2)
    for _ in range(2):
        await_round(site, 2)
        assert gateway.ready().write(LINE) == 204
    assert counted(site, gateway) == {"x": [21, 21]}


@pytest.mark.parametrize("unread_s", [0, 0.2])
def test_a_retry_counts_once_if_the_answer_lay_unread_only_briefly(cleanup: ExitStack, site: Cluster,
                                                                   unread_s: float) -> None:
    gateway = serve(cleanup, site)
    await_answer(ask(gateway, LINE), unread_s).close()
    await_round(site, 2)
    gateway.write(LINE)
    assert counted(site, gateway) == {"x": [21]}


@pytest.mark.parametrize("line", [LINE, LINE + ",age_s=0.01"])
def test_new_lines_beside_a_retry_count(cleanup: ExitStack, site: Cluster, line: str) -> None:
    gateway = serve(cleanup, site)
    await_round(site, 2)
    await_answer(ask(gateway, line)).close()
    await_round(site, 2)
    assert gateway.write("y value=21", line, f"z value=3 {now_ms()}") == 400
    assert counted(site, gateway) == {"x": [21], "y": [21], "z": [3]}


@pytest.mark.parametrize("fault", ["crash", "handover"])
def test_a_retry_after_a_fault_gets_no_success(cleanup: ExitStack, site: Cluster, tmp_path: Path,
                                               fault: str) -> None:
    gateway = serve(cleanup, site)
    connection = cleanup.enter_context(await_answer(ask(gateway, LINE)))
    if fault == "crash":
        gateway.crash()
        gateway.start()
    else:
        connection.close()
        standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "next", name="next", segment="s")
        standby.logged("as the second copy")
        gateway.hand_over()
        gateway = standby
    put(gateway.ready(), witness=2)
    await_round(site, 2)
    status, answer = gateway.request("/write", LINE)
    assert status == 400 and "may be the retry" in answer
    assert counted(site, gateway) == {"x": [21]}


@pytest.mark.parametrize("has_tls", [False, True], ids=["plain", "TLS"])
def test_a_steady_value_whose_answers_are_read_always_counts(cleanup: ExitStack, site: Cluster,
                                                             tmp_path: Path, has_tls: bool) -> None:
    def connect() -> http.client.HTTPConnection:
        if not has_tls:
            return http.client.HTTPConnection("127.0.0.1", port_of(gateway))
        return http.client.HTTPSConnection("127.0.0.1", port_of(gateway), context=gateway.tls)

    certificate, key = make_certificate(tmp_path)
    gateway = Gateway(cleanup, site, *HTTP, *["--certificate", certificate, "--key", key] * has_tls,
                      segment="s")
    gateway.tls = ssl.create_default_context(cafile=certificate)
    for _ in range(2):
        put(gateway.ready(), witness=1)
        first, second = connect(), connect()
        for connection, wish in (first, "close"), (first, "keep-alive"), *[(second, "keep-alive")] * 2:
            await_round(site, 2)
            connection.request("POST", "/write", LINE, {"Connection": wish})
            cleanup.callback(connection.close)
            with connection.getresponse() as answer:
                assert answer.status == 204
        end(gateway)
        gateway.start()
    assert counted(site, gateway.ready()) == {"x": [21] * 8}


@pytest.mark.parametrize("busy_s, idle_s", [(0, 0), (0, 0.6), (0.4, 0)])
def test_a_writer_that_resets_after_reading_gets_no_false_success(cleanup: ExitStack, site: Cluster,
                                                                  busy_s: float, idle_s: float) -> None:
    gateway = serve(cleanup, site)
    successes = 0
    for _ in range(3):
        connection = await_answer(ask(gateway, LINE), busy_s)
        successes += b" 204 " in connection.recv(1000)
        pause(idle_s)
        reset(connection)
        await_round(site, 2)
    assert successes >= (3 if idle_s else 1)
    assert counted(site, gateway) == {"x": [21] * successes}


def test_a_retry_beside_an_open_connection_counts_once(cleanup: ExitStack, site: Cluster) -> None:
    gateway = serve(cleanup, site)
    with await_answer(ask(gateway, LINE)):
        assert gateway.write(LINE) == 503
    assert gateway.write(LINE) == 400
    assert counted(site, gateway) == {"x": [21]}


def behind_haproxy(cleanup: ExitStack, gateway: Gateway, folder: Path) -> http.client.HTTPConnection:
    """It resets the connections that it has kept idle, by default after 5 to 10 s."""
    listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    (folder / "haproxy.cfg").write_text(
        f"listen grove\n mode http\n bind fd@{listener.fileno()}\n"
        f" server gateway {gateway.url().removeprefix('http://')} pool-purge-delay 300ms\n")
    proxy = cleanup.enter_context(subprocess.Popen(
        [SERVERS / "haproxy/usr/sbin/haproxy", "-q", "-n", "100", "-f", folder / "haproxy.cfg"],
        pass_fds=[listener.fileno()]))
    cleanup.callback(proxy.kill)
    return http.client.HTTPConnection("127.0.0.1", listener.getsockname()[1], timeout=30)


# The gateway cannot look into an IPv6 socket, just as into one of another machine.
@pytest.mark.parametrize("host", ["127.0.0.1", "[::1]"], ids=["here", "elsewhere"])
def test_a_steady_value_behind_haproxy_always_counts(cleanup: ExitStack, site: Cluster, tmp_path: Path,
                                                     host: str) -> None:
    gateway = Gateway(cleanup, site, "--influx", f"{host}:0", segment="s").ready()
    put(gateway, witness=1)
    writer = behind_haproxy(cleanup, gateway, tmp_path)
    statuses = []
    for _ in range(4):
        writer.request("POST", "/write", LINE)
        with writer.getresponse() as answer:
            statuses.append(answer.status)
        pause(0.8)
        writer.close()
        await_round(site, 2)
    assert statuses == [204] * 4
    assert counted(site, gateway) == {"x": [21] * 4}


@pytest.mark.parametrize("unread_s", [0, 0.6])
def test_a_writer_elsewhere_that_leaves_its_answer_unread_counts_once(cleanup: ExitStack, site: Cluster,
                                                                      unread_s: float) -> None:
    gateway = Gateway(cleanup, site, "--influx", "[::1]:0", segment="s").ready()
    put(gateway, witness=1)
    writer = http.client.HTTPConnection("::1", port_of(gateway))
    writer.request("POST", "/write", LINE)
    await_answer(writer.sock, unread_s).close()
    await_round(site, 2)
    assert gateway.write(LINE) == 400
    assert counted(site, gateway) == {"x": [21]}


def test_a_steady_value_counts_while_a_writer_elsewhere_keeps_its_last_connection(cleanup: ExitStack,
                                                                                  site: Cluster) -> None:
    gateway = Gateway(cleanup, site, "--influx", "[::1]:0", segment="s").ready()
    put(gateway, witness=1)
    sent: list[int] = []

    def is_answered_promptly() -> bool:
        await_round(site, 2)
        sent.append(len(sent))
        start = now_ms()
        cleanup.enter_context(urlopen(gateway.url() + "/write", f"x value={sent[-1]}".encode()))
        return now_ms() - start < 900

    wait_until(is_answered_promptly, "a prompt answer")
    await_round(site, 2)
    assert gateway.write(f"x value={sent[-1]}") == 204
    assert counted(site, gateway) == {"x": [*sent, sent[-1]]}


def test_a_retry_keeps_a_hold_unless_it_may_be_a_change(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(held(SENSORS), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 1, segment="s").ready()
    put(gateway, witness=1)
    await_answer(ask(gateway, "x value=1\ny value=1")).close()
    for line, status in ("y value=2", 204), ("x value=1", 400), ("y value=1", 400):
        await_round(site, 2)
        assert gateway.write(line) == status
    assert is_held(site, "x") and not is_held(site, "y")


def test_a_retry_counts_once_after_a_handover_with_no_second_host(cleanup: ExitStack, site: Cluster,
                                                                  tmp_path: Path) -> None:
    gateway = serve(cleanup, site)
    assert gateway.write("y value=21") == 204
    await_answer(ask(gateway, LINE)).close()
    gateway.hand_over()
    gateway = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "next", name="next", segment="s").ready()
    for line, status in ("y value=21", 204), (LINE, 400), (LINE, 204):
        await_round(site, 2)
        assert gateway.write(line) == status
    assert counted(site, gateway) == {"x": [21, 21], "y": [21, 21]}


def test_an_untimed_retry_counts_once_after_an_edit_of_the_scale(cleanup: ExitStack,
                                                                 clusters: Clusters) -> None:
    site = clusters.up(campus_of(SENSORS), "--replicas", 1)
    gateway = serve(cleanup, site)
    cleanup.enter_context(await_answer(ask(gateway, LINE)))
    gateway.crash()
    apply(site, campus_of(SENSORS, metric={"min": -1}))
    gateway.start()
    gateway.ready()
    await_round(site, 2)
    gateway.write(LINE)
    assert counted(site, gateway) == {"x": [21]}


def test_a_retry_counts_once_after_a_retirement(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    def successor(name: str) -> Gateway:
        gateway = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / name, name=name, segment="s").ready()
        put(gateway, witness=2)
        await_round(site, 2)
        return gateway

    lost = serve(cleanup, site)
    with await_answer(ask(lost, LINE)):
        wait_until(lambda: values(site, "x"), "the first attempt to count")
        lost.crash()
    site.run("retire", "--segment", "s")
    second = successor("second")
    assert [second.write(LINE), second.write(LINE)] == [400, 400]
    assert counted(site, second) == {"x": [21]}
    await_round(site, 2)
    third = successor("third")
    assert [third.write("x value=22"), third.write("y value=22")] == [400, 400]


def test_two_retries_count_once_after_a_retirement(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    lost, lines = serve(cleanup, site), [LINE, "x value=22"]
    with ExitStack() as unread:
        for line in lines:
            unread.enter_context(await_answer(ask(lost, line)))
            await_round(site, 2)
        wait_until(lambda: len(values(site, "x")) == 2, "both attempts to count")
        lost.crash()
    site.run("retire", "--segment", "s")
    second = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "second", name="second", segment="s").ready()
    put(second, witness=2)
    for line in lines:
        await_round(site, 2)
        second.write(line)
    assert counted(site, second) == {"x": [21, 22]}
