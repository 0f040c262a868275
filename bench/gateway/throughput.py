"""Times the gateway's HTTP input on a one-relay cluster.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/throughput.py
"""
import gzip
import json
import os
import random
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from typing import Callable

from gateway_harness import Gateway
from harness import Cluster, Json, small_campus, wait_until

SENSORS = 48


def start_fast_cluster(cleanup: ExitStack, sensors: int) -> Cluster:
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    cluster = Cluster(folder / "run", folder / "campus.json")
    campus: Json = {**small_campus(1, sensors), "round_ms": 1}
    campus["segments"][0]["mbps"] = campus["links"][0]["mbps"] = 1000
    cluster.campus_file.write_text(json.dumps(campus))
    cleanup.callback(cluster.down)
    cluster.up()
    return cluster


class Run:
    """Readings fill the rounds from 0 on, which lets each go out as soon as it is whole."""

    def __init__(self, cleanup: ExitStack) -> None:
        cluster = start_fast_cluster(cleanup, SENSORS)
        self.origin_us: int = cluster.status()["campus"]["origin_unix_us"]
        self.gateway = Gateway(cleanup, cluster, "--influx", 0, "--lateness", 30)
        self.gateway.ready()

    def time(self, name: str, readings: int, start: Callable[[], object]) -> None:
        began = time.monotonic()
        start()
        wait_until(lambda: self.gateway.metric('verdicts_total.*"saved"') == readings, "every verdict", 120)
        rate = readings / (time.monotonic() - began)
        peak_kb = Path(f"/proc/{self.gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
        print(
            f"{name:48} {readings:9,} readings {rate:11,.0f} saved/s {int(peak_kb) // 1024:4} MB", flush=True
        )


def value() -> str:
    return f"{random.uniform(-40, 125):.2f}"


def time_http(run: Run, rounds: int, lines_a_request: int, senders: int, zipped: bool) -> None:
    lines = [
        f"air,host=hall,sensor=f1-t.{sensor} value={value()} {run.origin_us + 1000 * number}000\n"
        for number in range(rounds)
        for sensor in range(SENSORS)
    ]
    bodies = [
        "".join(lines[at:at + lines_a_request]).encode() for at in range(0, len(lines), lines_a_request)
    ]
    bodies = [gzip.compress(body, 1) for body in bodies] if zipped else bodies

    port = int(run.gateway.url().rsplit(":", 1)[1])
    head = b"POST /write HTTP/1.1\r\nHost: localhost\r\n" + b"Content-Encoding: gzip\r\n" * zipped

    # urllib takes longer over a small request than the gateway does.
    def write(body: bytes) -> None:
        with socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(head + b"Content-Length: %d\r\n\r\n%b" % (len(body), body))
            assert connection.recv(4096).startswith(b"HTTP/1.1 204")

    with ThreadPoolExecutor(senders) as pool:
        run.time(
            f"HTTP, {lines_a_request} lines a request, {senders} at once{', gzip' * zipped}",
            len(lines),
            lambda: list(pool.map(write, bodies)),
        )


def time_one_sender(run: Run) -> None:
    """Each request is followed by a bare append and sync beside the spool, so both meet the same disk."""
    port = int(run.gateway.url().rsplit(":", 1)[1])
    head = b"POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%b"
    requests, syncs = [], []
    with socket.create_connection(("127.0.0.1", port)) as connection:
        with (run.gateway.log_file.parent / "probe").open("wb", buffering=0) as probe:
            for number in range(2000):
                body = f"f1-t.{number % SENSORS} value={value()}".encode()
                began = time.monotonic()
                connection.sendall(head % (len(body), body))
                assert connection.recv(4096).startswith(b"HTTP/1.1 204")
                answered = time.monotonic()
                probe.write(body)
                os.fdatasync(probe.fileno())
                requests.append(answered - began)
                syncs.append(time.monotonic() - answered)
    print(f"HTTP, one sender: median {median(requests) * 1e3:.2f} ms; a sync: {median(syncs) * 1e3:.2f} ms")


CASES: list[Callable[[Run], None]] = [
    lambda run: time_http(run, 40_000, 50_000, 1, False),
    lambda run: time_http(run, 40_000, 50_000, 4, True),
    lambda run: time_http(run, 20_000, 1000, 1, True),
    lambda run: time_http(run, 100, 1, 16, False),
    time_one_sender,
]

if __name__ == "__main__":
    for case in CASES:
        with ExitStack() as stack:
            case(Run(stack))
