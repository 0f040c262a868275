"""No campus, request or reader within the rules keeps a gateway from answering."""
import gzip
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import IO

import pytest

from api_calls import request
from clusters import Clusters
from gateway_harness import HTTP, Gateway, free_port, is_listening
from harness import GROVE, small_campus, wait_until
from resources import peak_mb
from site_steps import campus_of

MAX_BODY_BYTES = 16 << 20


def processor_seconds(gateway: Gateway) -> float:
    fields = Path(f"/proc/{gateway.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def write_packed(gateway: Gateway, packed: bytes, path: str = "/write") -> str:
    status, answer = gateway.request(path, packed, {"Content-Encoding": "gzip"})
    assert status == 400
    return answer


def start_with_full_pipe(cleanup: ExitStack,
                         *command: str | Path) -> tuple["subprocess.Popen[bytes]", IO[bytes]]:
    reading_end, writing_end = os.pipe()
    log = cleanup.enter_context(open(reading_end, "rb"))
    with open(writing_end, "wb", buffering=0) as pipe:
        os.set_blocking(writing_end, False)
        while pipe.write(b"\n" * 4096):
            pass
        os.set_blocking(writing_end, True)
        process = cleanup.enter_context(subprocess.Popen(command, stdout=pipe, stderr=pipe))
    cleanup.callback(process.kill)
    return process, log


@pytest.fixture
def gateway(clusters: Clusters, cleanup: ExitStack) -> Gateway:
    site = clusters.up(campus_of({"bus": ["a"]}, 1000), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="bus").ready()
    wait_until(lambda: gateway.write("a value=1") == 204, "a write")
    return gateway


def test_a_gateways_start_costs_little_more_for_many_series(clusters: Clusters, cleanup: ExitStack) -> None:
    def cost_of_start(group_by: list[str]) -> float:
        campus = campus_of({"bus": [f"s{number}" for number in range(100_000)]}, 10_000, group_by=group_by)
        site = clusters.up(campus, "--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, segment="bus").ready()
        wait_until(lambda: gateway.write("s0 value=1") == 204, "a write")
        cost = processor_seconds(gateway)
        gateway.crash()
        site.down()
        return cost
    assert cost_of_start(["id"]) < 5 * cost_of_start([])


def test_one_endless_line_takes_little_memory(gateway: Gateway) -> None:
    for start, part, end in (b"a ", b"ts=1,", b"value=1"), (b"a", b",t=1", b" value=1"):
        answer = write_packed(gateway, gzip.compress(start + part * (MAX_BODY_BYTES // len(part) - 9) + end))
        assert peak_mb(gateway.process.pid) < 150
        assert "too many" in answer


def test_large_requests_are_read_a_few_at_a_time(gateway: Gateway) -> None:
    packed = gzip.compress(b"a value=1\n" * (MAX_BODY_BYTES // 40) + b"broken")
    path = "/api/v3/write_lp?accept_partial=false"  # Spares the test 20 million verdicts.
    with ThreadPoolExecutor(40) as pool:
        list(pool.map(lambda _: write_packed(gateway, packed, path), range(40)))
    assert peak_mb(gateway.process.pid) < 500


def test_a_bad_time_costs_about_as_much_as_a_good_one(gateway: Gateway) -> None:
    def cost_of(field: str) -> float:
        before = processor_seconds(gateway)
        lines = "".join(f'a value=1,{field % (number % 60)}\n' for number in range(100_000))
        write_packed(gateway, gzip.compress(lines.encode()))
        return processor_seconds(gateway) - before
    usual = cost_of('ts="2024-01-01 10:%02d"')
    for field in 'ts="x%d"', 'ts="2024-13-01 10:%02d"':
        assert cost_of(field) < 6 * usual
    # A date alone is read in three orders, whether it is good or bad.
    usual = cost_of('date="1 May 20%02d"')
    assert cost_of('date="1 x%d"') < 6 * usual


def test_a_gateway_outlasts_a_reader_of_its_log_that_stalls(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"bus": ["a"]}, 1000), "--replicas", 1)
    port = free_port()
    process, log = start_with_full_pipe(
        cleanup, GROVE, "gateway", "bus", "--dir", site.dir, "--influx", str(port))
    wait_until(lambda: is_listening(port), "the gateway")

    def is_taken() -> bool:
        with request(f"http://127.0.0.1:{port}/write", body=b"a value=1") as answer:
            return answer.status == 204
    wait_until(is_taken, "a write")
    assert any(b"listening on" in line for line in log)
    process.terminate()
    assert process.wait(30) == 0


@pytest.mark.parametrize("node, program, folder", [("f1", "grove-relay", "relays/f1"),
                                                   ("collector-1", "grove-collector", "replicas/1")])
def test_a_node_outlasts_a_reader_of_its_log_that_stalls(clusters: Clusters, cleanup: ExitStack, node: str,
                                                         program: str, folder: str) -> None:
    site = clusters.up(small_campus(floors=1), "--replicas", 1)
    site.fault("kill", node)
    _, log = start_with_full_pipe(cleanup, GROVE.with_name(program), site.dir / folder / "settings.json")
    site.send_and_check(range(3))
    assert any(b"started" in line for line in log)
