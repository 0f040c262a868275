"""A host that follows a primary takes HTTP writes as the primary does."""
import gzip
import http.client
import itertools
import threading
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from host_pairs import Pair, await_ready, host
from mqtt_moves import paused
from site_steps import await_round, campus_of, end, pause, put
from untimed_writes import LINE, SENSORS, ask, await_answer, port_of


@pytest.fixture
def pair(cleanup: ExitStack, clusters: Clusters) -> Pair:
    site = clusters.up(campus_of(SENSORS), "--replicas", 1)
    primary = host(cleanup, site, "primary")
    put(primary, witness=1)
    backup = Gateway(cleanup, site, *HTTP, "--lateness", 1, "--reserve", name="backup", segment="s")
    backup.logged("standing by, as the second copy")
    put(backup, y=1)
    return Pair(site, primary, backup)


def test_all_hosts_give_the_same_answers(cleanup: ExitStack, pair: Pair) -> None:
    spare = host(cleanup, pair.site, "spare")
    await_ready(spare)
    largest = b"#" * ((16 << 20) - 20) + b"\nnobody value=1"
    requests: list[tuple[str, "bytes | None", dict[str, str]]] = [
        ("/ready", None, {}),
        ("/write?precision=ms", f"x value=3 {now_ms() + 3000}".encode(), {}),
        ("/api/v2/write?precision=s", b"x value=3 1", {}),
        ("/api/v3/write_lp?accept_partial=false", b"z value=1\nbroken", {}),
        ("/write?precision=days", b"z value=1", {}),
        ("/write", b"z value=1", {"Content-Type": "multipart/form-data"}),
        ("/write", largest, {}),
        ("/write", gzip.compress(largest * 2, 1), {"Content-Encoding": "gzip"})]
    statuses = []
    for request in requests:
        answers = {one.request(*request) for one in (spare, pair.backup, pair.primary)}
        statuses += [status for status, _ in answers]
    assert statuses == [200, 204, 400, 400, 400, 415, 400, 413]
    pause(3)
    assert (pair.counted("x"), pair.counted("z")) == ([3], [])


def test_a_lost_answer_is_known_at_either_host(pair: Pair) -> None:
    for value, (first, second) in enumerate(itertools.product((pair.backup, pair.primary), repeat=2)):
        await_round(pair.site, 2)
        await_answer(ask(first, f"x value={value}")).close()
        for status in 400, 204:
            await_round(pair.site, 2)
            assert second.write(f"x value={value}") == status
    assert pair.counted() == [0, 0, 1, 1, 2, 2, 3, 3]


def test_a_steady_value_counts_through_both_hosts_and_a_stop(cleanup: ExitStack, pair: Pair) -> None:
    for gateway in pair.backup, pair.primary, pair.backup, pair.backup:
        await_round(pair.site, 2)
        connection = http.client.HTTPConnection("127.0.0.1", port_of(gateway))
        cleanup.callback(connection.close)
        connection.request("POST", "/write", LINE)
        assert connection.getresponse().status == 204
    end(pair.backup)
    await_round(pair.site, 2)
    assert wait_until(lambda: (status := pair.primary.write(LINE)) != 503 and status, "an answer") == 204
    assert pair.counted() == [21] * 5


def test_an_equal_reading_waits_until_the_answer_is_read(cleanup: ExitStack, pair: Pair) -> None:
    connection = cleanup.enter_context(await_answer(ask(pair.backup, LINE)))
    assert pair.primary.write(LINE) == 503
    connection.recv(1000)
    assert pair.primary.write(LINE) == 204
    assert pair.counted() == [21, 21]


@pytest.mark.parametrize("victim", ["primary", "backup"])
@pytest.mark.parametrize("fault", ["dies", "freezes"])
def test_a_retry_at_the_survivor_counts_once(cleanup: ExitStack, pair: Pair, victim: str, fault: str) -> None:
    lost, survivor = (pair.primary, pair.backup)[::1 if victim == "primary" else -1]
    cleanup.enter_context(await_answer(ask(pair.backup, LINE)))
    lost.crash() if fault == "dies" else cleanup.enter_context(paused(lost))
    put(survivor, witness=2)
    status, answer = survivor.request("/write", LINE)
    assert status == 400 and "may be the retry" in answer
    assert pair.counted() == [21]


def test_a_write_that_waited_at_a_frozen_primary_does_not_follow_its_retry(pair: Pair) -> None:
    with paused(pair.primary):
        assert pair.backup.write(LINE) == 503
        await_ready(pair.backup)
        assert pair.backup.write(LINE) == 204
    pair.backup.logged("(?s)serving.*standing by")
    put(pair.backup, witness=2)
    assert pair.counted() == [21]


def test_writers_that_retry_at_either_host_count_once_through_crashes(pair: Pair) -> None:
    hosts, is_over = [pair.backup, pair.primary], threading.Event()
    successes: dict[str, list[float]] = {sensor: [] for sensor in "xz"}

    def status_at(gateway: Gateway, line: str) -> int:
        try:
            return gateway.write(line)
        except (OSError, http.client.HTTPException):
            return 503

    def write(sensor: str) -> None:
        for step in itertools.takewhile(lambda _: not is_over.wait(0.05), itertools.count()):
            for gateway in itertools.cycle(hosts):
                status = status_at(gateway, f"{sensor} value={step / 100}")
                if status != 503 or is_over.wait(0.15):
                    break
            successes[sensor] += [step / 100] * (status == 204)

    writers = [threading.Thread(target=write, args=[sensor]) for sensor in successes]
    with ExitStack() as running:
        for writer in writers:
            writer.start()
            running.callback(writer.join)
        running.callback(is_over.set)
        for victim in hosts * 2:
            enough = len(successes["x"]) + 5
            wait_until(lambda: len(successes["x"]) >= enough, "writes to be taken")
            victim.crash()
            victim.start()
            await_ready(victim)
    for sensor, acknowledged in successes.items():
        counted = pair.counted(sensor)
        assert len(set(counted)) == len(counted) and set(counted) >= set(acknowledged)


@pytest.mark.parametrize("frozen", ["primary", "backup"])
def test_tries_that_a_writer_has_given_up_do_not_count_again(pair: Pair, frozen: str) -> None:
    late, other = (pair.primary, pair.backup)[::1 if frozen == "primary" else -1]
    with paused(late):
        ask(late, LINE).close()
        for _ in range(3):
            pause(0.3)
            ask(other, LINE).close()
        pause(0.3)
        wait_until(lambda: other.write(LINE) != 503, "an answer")
        await_round(pair.site, 2)
    await_ready(late)
    await_round(pair.site, 5)
    assert pair.counted() == [21]
