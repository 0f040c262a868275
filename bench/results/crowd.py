"""Times acknowledgments while a crowd reads the leader. Each has two processors of its own.

Run it with PYTHONPATH=clients/python/src, on six processors or more. It needs curl and taskset.
"""
import argparse
import itertools
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from grove_client import Deployment, Reader, Sender

PROBES = 20
PATHS = ["/v1/latest", "/metrics", "/v1/results?last=1m&window=all", "/v1/events?last=1m", "/v1/ages",
         "/v1/status"]


def campus(series: int) -> dict[str, Any]:
    """A series for each sensor. Each probe has a relay of its own, so that it waits for no sibling."""
    relays = [f"r{number}" for number in range(10 + PROBES)]

    def segment(name: str, relay: str, size: int) -> dict[str, Any]:
        return {"name": name, "mbps": 1000, "relays": [relay], "sensors": [
            {"name": f"{name}.{at}", "metric": "t", "tags": {"id": f"{name}.{at}"}} for at in range(size)]}
    return {"name": "crowd", "round_ms": 1000, "group_by": ["id"], "collector": "c", "relays": relays,
            "metrics": [{"name": "t", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01}],
            "links": [{"a": relay, "b": "c", "mbps": 1000} for relay in relays],
            "segments": [segment(f"bulk{at}", relays[at % 10], 1000) for at in range(series // 1000)]
            + [segment(f"probe{at}", relays[10 + at], 1) for at in range(PROBES)]}


def send_bulk(run: Path) -> None:
    """In a process of its own, so that Python does not keep the probes waiting."""
    names = [name for name in Deployment(run).sensors if name.startswith("bulk")]
    values = [random.gauss(20, 0.1) for _ in names]
    with Sender(run, names) as sender:
        for number in itertools.count(sender.round_at(time.time())):
            time.sleep(1 - time.time() % 1)
            sender.send(number, values).wait()


def probe(sender: Sender, place: int, waits_ms: list[float], stop: threading.Event) -> None:
    """Sends at a random moment of its own part of each second."""
    for number in itertools.count(sender.round_at(time.time())):
        if stop.wait(1 - (time.time() - place / PROBES) % 1 + random.random() / PROBES):
            return
        started_s = time.perf_counter()
        sender.send(number, [20]).wait()
        waits_ms.append(1000 * (time.perf_counter() - started_s))


def read_for(url: str, seconds: float, processors: list[int]) -> int:
    """Returns how many answers it got."""
    command = ["taskset", "-c", ",".join(map(str, processors)), "timeout", str(seconds),
               "curl", "-so", "/dev/null", "-w", "%{stderr}%{http_code} "]
    return subprocess.run([*command, url + "#[1-999999]"], capture_output=True).stderr.count(b"200")


def measure(run: Path, readers: int, seconds: float, waits_ms: list[float], processors: list[int]) -> None:
    reader, urls = Reader.of(run), Deployment(run).api_urls()
    nodes = {node["name"]: node["pid"] for node in json.loads((run / "nodes.json").read_text())}
    for path in [None, *PATHS]:
        while not (before := reader.status()["replica"])["leader"]:
            time.sleep(0.1)
        leader = nodes[f"c-{before['leader']}"]
        for pid in nodes.values():
            allowed = processors[:2] if pid == leader else processors[4:]
            subprocess.run(["taskset", "-apc", ",".join(map(str, allowed)), str(pid)], capture_output=True)
        waits_ms.clear()
        with ThreadPoolExecutor(readers) as pool:
            if path is None:
                time.sleep(seconds)
            targets = [urls[before["leader"] - 1] + path] * readers if path else []
            answers = sum(pool.map(lambda url: read_for(url, seconds, processors[2:4]), targets))
        median, p90, p99 = (statistics.quantiles(waits_ms, n=100)[at] for at in (49, 89, 98))
        peak_mb = int(Path(f"/proc/{leader}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
        elections = reader.status()["replica"]["term"] - before["term"]
        print(f"{path or 'no readers':32} acks {statistics.mean(waits_ms):.1f}, {median:.1f}, {p90:.1f}, "
              f"{p99:.1f} ms; {answers} answers; {elections} elections; peak {peak_mb} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grove", default="build/grove")
    parser.add_argument("--series", type=int, default=60_000)
    parser.add_argument("--readers", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=8)
    options = parser.parse_args()
    processors = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, processors[4:])
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        run, stop = folder / "run", threading.Event()
        (folder / "campus.json").write_text(json.dumps(campus(options.series)))
        stack.callback(lambda: subprocess.run([options.grove, "down", "--dir", run], capture_output=True))
        subprocess.run([options.grove, "up", folder / "campus.json", "--dir", run], check=True,
                       capture_output=True)
        bulk = multiprocessing.Process(target=send_bulk, args=[run])
        bulk.start()
        stack.callback(bulk.kill)
        waits_ms: list[float] = []
        for at in range(PROBES):
            sender = stack.enter_context(Sender(run, [f"probe{at}.0"]))
            threading.Thread(target=probe, args=(sender, at, waits_ms, stop), daemon=True).start()
        stack.callback(stop.set)
        time.sleep(5)
        print("Acks are the mean, median, p90 and p99.")
        measure(run, options.readers, options.seconds, waits_ms, processors)


if __name__ == "__main__":
    main()
