#!/usr/bin/python3
"""Measures Redis Streams on a campus's readings, behind one link as fast as all of the collector's together.

Needs root, redis-server, and a build made with libhiredis-dev installed. Prints one line of JSON.

Example: bench/redis/run.py campus.json --seconds 60
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

LOADER = Path(__file__).resolve().parents[2] / "build/bench/redis_load"
SERVER_ADDRESS = "10.99.0.1"
CLIENT_ADDRESS = "10.99.0.2"
PORT = "6379"
PACKET_BYTES = 1514
BURST_S = 0.005
# Rounds in an entry, and entries that a connection has in flight.
BATCHINGS = [(16, 256), (128, 64), (512, 16), (2048, 4)]


def run(*words: str) -> None:
    subprocess.run(words, check=True)


def collector_mbps(campus_file: Path) -> float:
    campus = json.loads(campus_file.read_text(encoding="utf-8-sig"))
    links = [link for link in campus["links"] if campus["collector"] in (link["a"], link["b"])]
    return float(sum(link["mbps"] for link in links))


@contextlib.contextmanager
def linked_namespaces(mbps: float) -> Iterator[tuple[str, str]]:
    """The server's namespace and the clients', under the same rules as Grove's kernel links."""
    server, client = (f"grove-redis-{os.getpid()}-{side}" for side in ("server", "client"))
    burst_bytes = max(2 * PACKET_BYTES, round(mbps * 1e6 / 8 * BURST_S))
    with contextlib.ExitStack() as cleanup:
        for namespace in (server, client):
            run("ip", "netns", "add", namespace)
            cleanup.callback(run, "ip", "netns", "delete", namespace)
        run("ip", "-n", server, "link", "add", "wire", "type", "veth", "peer", "wire", "netns", client)
        for namespace, address in ((server, SERVER_ADDRESS), (client, CLIENT_ADDRESS)):
            run("ip", "-n", namespace, "address", "add", f"{address}/30", "dev", "wire")
            run("ip", "-n", namespace, "link", "set", "wire", "mtu", "1500", "up")
            run("tc", "-n", namespace, "qdisc", "add", "dev", "wire", "root", "tbf",
                "rate", f"{round(mbps * 1e6)}bit", "burst", str(burst_bytes), "latency", "200ms")
        yield server, client


@contextlib.contextmanager
def redis_server(namespace: str) -> Iterator[None]:
    """Syncs before each reply, and does no other work: no snapshots, no rewriting of its log."""
    with tempfile.TemporaryDirectory(prefix="grove-redis-") as folder:
        log = Path(folder, "log")
        log.touch()
        server = subprocess.Popen([
            "ip", "netns", "exec", namespace, "redis-server", "--bind", SERVER_ADDRESS, "--port", PORT,
            "--protected-mode", "no", "--dir", folder, "--logfile", str(log), "--save", "",
            "--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0"])
        try:
            while "Ready to accept" not in log.read_text():
                if server.poll() is not None:
                    sys.exit(f"redis-server stopped:\n{log.read_text()}")
                time.sleep(0.02)
            yield
        finally:
            server.kill()
            server.wait()


def measure(campus_file: Path, namespaces: tuple[str, str], batching: tuple[int, int], warm_up_s: float,
            seconds: float) -> dict[str, Any]:
    server, client = namespaces
    with redis_server(server):
        output = subprocess.run(
            ["ip", "netns", "exec", client, str(LOADER), str(campus_file), SERVER_ADDRESS, PORT,
             *map(str, (*batching, warm_up_s, seconds))], check=True, stdout=subprocess.PIPE).stdout
    figures: dict[str, Any] = json.loads(output)
    print(figures, file=sys.stderr)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("campus", type=Path)
    parser.add_argument("--warm-up", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()
    if not LOADER.exists():
        sys.exit(f"{LOADER} is missing: install libhiredis-dev and build again")
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    mbps = collector_mbps(options.campus)
    with linked_namespaces(mbps) as namespaces:
        trials = {batching: measure(options.campus, namespaces, batching, options.warm_up / 10,
                                    options.seconds / 15)["rounds_per_s"] for batching in BATCHINGS}
        best = max(trials, key=lambda batching: float(trials[batching]))
        figures = measure(options.campus, namespaces, best, options.warm_up, options.seconds)
    print(json.dumps({**figures, "link_mbps": mbps}))


if __name__ == "__main__":
    main()
