"""Posts the same lines to one gateway and to VictoriaMetrics, each pinned to the same cores, and compares.

The gateway syncs before each answer, and is timed until the collector has saved the last reading.
VictoriaMetrics does not sync, and is timed until its last answer. Both have seen every sensor before.
The lines are late, so the last of them wait up to a second for their wave. A second ratio therefore times
the gateway until its last answer too.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/line_rate.py [--cores N] [--repeats N] [SHAPE ...]
"""
import argparse
import gzip
import json
import os
import random
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Callable, Iterable

from gateway_harness import HTTP, Gateway, free_port, is_listening, spawn
from harness import Cluster, Json, small_campus, wait_until
from mqtt_rate import cpu_seconds

RELAYS, SEGMENTS, DEVICES = 10, 500, 12
FIELDS = "inlet", "outlet", "coil", "room"
SENSORS = SEGMENTS * DEVICES * len(FIELDS)
ROUND_MS = 5
WARM_ROUNDS = 4
STAMP = "@"


@dataclass(frozen=True)
class Shape:
    line: str = "{device}.{field} value={value} @"  # With {fields}, a line has all of a device's.
    post_lines: int = 5000
    senders: int = 8
    rounds: int = 600
    is_zipped: bool = False
    run_rounds: int = 1  # How many lines of a sensor follow one another.


TAGGED = "air,building=b{building},floor={floor},host=logger-{building},sensor="
SHAPES = {
    "plain": Shape(),
    "large": Shape(post_lines=200_000),
    "medium": Shape(post_lines=1000, rounds=300),
    "small": Shape(post_lines=100, senders=32, rounds=100),
    "tags": Shape(TAGGED + "{device}.{field} value={value} @"),
    "fields": Shape(TAGGED + "{device} {fields} @"),
    "unit": Shape("air,sensor={device}.{field},unit=degC value={value} @"),
    "gzip": Shape(is_zipped=True, rounds=300),
    "by-sensor": Shape(run_rounds=100),
}


def campus_file() -> Json:
    campus: Json = {**small_campus(RELAYS), "round_ms": ROUND_MS}
    campus["segments"] = [
        {**campus["segments"][index % RELAYS], "name": f"bus{index}",
         "sensors": [{"name": f"b{index}-ahu{device}.{field}", "metric": "temperature"}
                     for device in range(DEVICES) for field in FIELDS]}
        for index in range(SEGMENTS)
    ]
    for link in campus["links"]:
        link["mbps"] = 1000
    return campus


def round_of_lines(shape: Shape) -> list[bytes]:
    lines = []
    for segment in range(SEGMENTS):
        for device in range(DEVICES):
            values = {field: f"{20 + device + random.randint(-7, 7) / 100:.2f}" for field in FIELDS}
            fields = ",".join(f"{field}={value}" for field, value in values.items())
            lines += [shape.line.format(device=f"b{segment}-ahu{device}", building=segment // 10,
                                        floor=segment % 10, field=field, value=values[field],
                                        fields=fields).encode() + b"\n"
                      for field in (FIELDS[:1] if "{fields}" in shape.line else FIELDS)]
    return lines


def make_posts(shape: Shape, first_ns: int, rounds: range, samples: list[list[bytes]]) -> list[list[bytes]]:
    """For each sender, its requests. Each has its own sensors, as a logger does."""
    def of_sender(sender: int) -> list[bytes]:
        own = [lines[len(lines) * sender // shape.senders:len(lines) * (sender + 1) // shape.senders]
               for lines in samples]
        texts = [b"".join(lines) for lines in own]
        lines = [random.choice(texts).replace(STAMP.encode(), b"%d" % (first_ns + number * ROUND_MS * 10**6))
                 .splitlines(keepends=True) for number in rounds]
        runs = (zip(*lines[at:at + shape.run_rounds]) for at in range(0, len(lines), shape.run_rounds))
        ordered = ([line for one in lines for line in one] if shape.run_rounds == 1 else
                   [line for run in runs for sensor in run for line in sensor])
        bodies = [b"".join(ordered[at:at + shape.post_lines])
                  for at in range(0, len(ordered), shape.post_lines)]
        head = b"POST /write HTTP/1.1\r\nHost: localhost\r\n"
        head += b"Content-Encoding: gzip\r\n" * shape.is_zipped
        return [head + b"Content-Length: %d\r\n\r\n%b" % (len(body), body)
                for body in (gzip.compress(body, 1) if shape.is_zipped else body for body in bodies)]

    return [of_sender(sender) for sender in range(shape.senders)]


def post_all(port: int, posts: list[list[bytes]]) -> None:
    def send(requests: Iterable[bytes]) -> None:
        with socket.create_connection(("127.0.0.1", port)) as connection:
            for request in requests:
                connection.sendall(request)
                answer = connection.recv(4096)
                assert answer.startswith(b"HTTP/1.1 204"), answer

    with ThreadPoolExecutor(len(posts)) as pool:
        list(pool.map(send, posts))


def timed(pid: int, readings: int, work: Callable[[], None]) -> tuple[float, float]:
    """Millions of readings for each second, and for each second of CPU."""
    began, cpu_s = time.monotonic(), cpu_seconds(pid)
    work()
    return readings / (time.monotonic() - began) / 1e6, readings / (cpu_seconds(pid) - cpu_s) / 1e6


def compare(cleanup: ExitStack, shape: Shape, pin: list[str], peer: str) -> list[float]:
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    site = Cluster(folder / "run", folder / "campus.json")
    site.campus_file.write_text(json.dumps(campus_file()))
    cleanup.callback(site.down)
    site.up()
    gateway = Gateway(cleanup, site, *HTTP, segment="*", prefix=pin)
    wait_until(lambda: gateway.write() == 204, "the leases")
    samples = [round_of_lines(shape) for _ in range(5)]
    first_ns = time.time_ns() + 10**9
    warm_up = make_posts(shape, first_ns, range(WARM_ROUNDS), samples)
    posts = make_posts(shape, first_ns, range(WARM_ROUNDS, WARM_ROUNDS + shape.rounds), samples)
    time.sleep(max(0, first_ns / 1e9 + (WARM_ROUNDS + shape.rounds) * ROUND_MS / 1e3 - time.time()))

    posting_s: list[float] = []

    def save(requests: list[list[bytes]], rounds: int) -> None:
        began = time.monotonic()
        post_all(int(gateway.url().rsplit(":", 1)[1]), requests)
        posting_s.append(time.monotonic() - began)
        wait_until(lambda: gateway.metric('verdicts_total.*"saved"') == rounds * SENSORS, "the verdicts", 120)

    save(warm_up, WARM_ROUNDS)
    ours = timed(gateway.process.pid, shape.rounds * SENSORS, lambda: save(posts, WARM_ROUNDS + shape.rounds))
    gateway.process.kill()
    site.down()

    port = free_port()
    process = spawn(cleanup, [*pin, peer, f"-httpListenAddr=127.0.0.1:{port}", "-loggerLevel=ERROR",
                              f"-storageDataPath={folder}/peer"])
    wait_until(lambda: is_listening(port), peer)
    post_all(port, warm_up)
    time.sleep(2)
    theirs = timed(process.pid, shape.rounds * SENSORS, lambda: post_all(port, posts))
    return [*ours, *theirs, shape.rounds * SENSORS / posting_s[-1] / 1e6 / theirs[0]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=list(SHAPES), help=", ".join(SHAPES))
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--peer", default="victoria-metrics")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    pin = ["taskset", "-c", ",".join(map(str, cores[-options.cores:]))]
    os.sched_setaffinity(0, cores[:-options.cores])
    print(f"millions of readings/s on {options.cores} cores, and for each second of CPU; medians")
    for name in options.shapes:
        runs = []
        for _ in range(options.repeats):
            with ExitStack() as cleanup:
                runs.append(compare(cleanup, SHAPES[name], pin, options.peer))
        ours, our_cpu, theirs, their_cpu, by_answers = map(median, zip(*runs))
        ratios = sorted(run[0] / run[2] for run in runs)
        print(f"{name:10} Grove {ours:5.2f} ({our_cpu:5.2f})  peer {theirs:5.2f} ({their_cpu:5.2f})  "
              f"ratio {median(ratios):.2f}, from {ratios[0]:.2f} to {ratios[-1]:.2f}; "
              f"{by_answers:.2f} until the last answer", flush=True)


if __name__ == "__main__":
    main()
