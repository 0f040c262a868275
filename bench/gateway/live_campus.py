"""Feeds 24,000 sensors on 500 segments through one gateway at 40 rounds/s, with its default settings.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/live_campus.py [SECONDS [SHARE_SKIPPED]]
"""
import http.client
import json
import os
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import HTTP, ROUND_MS, Gateway
from harness import Cluster, Json, sensor_names, small_campus, wait_until

RELAYS, SEGMENTS, SENSORS = 10, 500, 48
SENDERS = 4
STAMP = b"@"


def campus_file() -> Json:
    campus = small_campus(RELAYS)
    campus["segments"] = [
        {**campus["segments"][index % RELAYS], "name": f"bus{index}",
         "sensors": [{"name": f"s{index}", "metric": "temperature", "count": SENSORS}]}
        for index in range(SEGMENTS)
    ]
    for link in campus["links"]:
        link["mbps"] = 1000
    return campus


def run(cleanup: ExitStack, seconds: int, skipped: float) -> None:
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    site = Cluster(folder / "run", folder / "campus.json")
    site.campus_file.write_text(json.dumps(campus_file()))
    cleanup.callback(site.down)
    site.up()
    gateway = Gateway(cleanup, site, *HTTP, segment="*")
    wait_until(lambda: gateway.write() == 204, "the leases")
    port = int(gateway.url().rsplit(":", 1)[1])
    bodies = [
        [f"air,sensor={name} value={random.uniform(15, 25):.2f} ".encode() + STAMP
         for name in sensor_names(site.campus()) if random.random() >= skipped]
        for _ in range(41)
    ]
    texts = [b"\n".join(lines) for lines in bodies]
    rounds = seconds * 1000 // ROUND_MS
    start_ms = int(time.time() * 1000) + 500

    def send(first: int) -> list[float]:
        connection = http.client.HTTPConnection("127.0.0.1", port)
        waits = []
        for number in range(first, rounds, SENDERS):
            due_ms = start_ms + number * ROUND_MS
            body = texts[number % len(texts)].replace(STAMP, b"%d" % due_ms)
            time.sleep(max(0, due_ms / 1000 - time.time()))
            connection.request("POST", "/write?precision=ms", body)
            answer = connection.getresponse()
            assert (answer.status, answer.read()) == (204, b""), answer.status
            waits.append(time.time() * 1000 - due_ms)
        return waits

    with ThreadPoolExecutor(SENDERS) as pool:
        waits = sorted(wait for part in pool.map(send, range(SENDERS)) for wait in part)
    total = sum(len(bodies[number % len(bodies)]) for number in range(rounds))
    while gateway.metric('verdicts_total.*"saved"') < total:
        time.sleep(0.002)
    last_saved_ms = time.time() * 1000 - (start_ms + (rounds - 1) * ROUND_MS)
    process = Path(f"/proc/{gateway.process.pid}")
    cpu_s = sum(map(int, (process / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    peak_mb = int((process / "status").read_text().split("VmHWM:")[1].split()[0]) // 1024
    disk_mb = sum(file.stat().st_size for file in site.dir.glob("gateways/*/*")) >> 20
    print(f"{total / seconds:,.0f} readings/s, 204 after {waits[len(waits) // 2]:.0f} ms "
          f"(p99 {waits[len(waits) * 99 // 100]:.0f}), the last saved after {last_saved_ms:.0f} ms, "
          f"{cpu_s / seconds:.2f} cores, {peak_mb} MB of memory, {disk_mb} MB of disk")


if __name__ == "__main__":
    with ExitStack() as stack:
        run(stack, int(sys.argv[1]) if sys.argv[1:] else 60, float(sys.argv[2]) if sys.argv[2:] else 0)
