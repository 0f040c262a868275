"""Times one gateway as it drains Mosquitto's backlog at QoS 1, up to the last reading's `saved`.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/mqtt_rate.py [FIELDSxBROKERS ...]
"""
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import Broker, Gateway
from harness import wait_until
from throughput import start_fast_cluster

SENSORS = 240
MAX_MESSAGES = 240_000
MAX_READINGS = 1_920_000


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(cleanup: ExitStack, fields: int, broker_count: int) -> None:
    cluster = start_fast_cluster(cleanup, SENSORS)
    folder = cluster.dir.parent
    brokers = []
    for index in range(broker_count):
        (folder / str(index)).mkdir()
        brokers.append(Broker(cleanup, folder / str(index), "allow_anonymous true\nlog_dest none"))
    urls = [word for broker in brokers for word in ("--mqtt", broker.url)]
    gateway = Gateway(cleanup, cluster, *urls, "--metrics", 0, "--lateness", 30, "--verdicts", "refused")
    gateway.logged("(?s)" + "subscribed.*" * broker_count)
    gateway.ready().crash()

    rounds = min(MAX_MESSAGES * fields * broker_count, MAX_READINGS) // SENSORS
    start_ms = time.time_ns() // 1_000_000

    def fill(index: int) -> None:
        messages = []
        for number in range(rounds):
            for first in range(index * fields, SENSORS, broker_count * fields):
                values = (f'"{field}":{random.uniform(18, 25):.2f}' for field in range(first, first + fields))
                messages.append(f'{{"ts":{start_ms + number},{",".join(values)}}}')
        brokers[index].publish("grove/bus1/f1-t", *messages)

    with ThreadPoolExecutor() as pool:
        list(pool.map(fill, range(broker_count)))
    time.sleep(max(0, (start_ms + rounds) / 1000 - time.time()))
    readings = rounds * SENSORS
    brokers_before_s = sum(cpu_seconds(broker.process.pid) for broker in brokers)
    began = time.monotonic()
    gateway.start()
    wait_until(lambda: gateway.metric('verdicts_total.*"saved"') == readings, "every verdict", 60)
    elapsed_s = time.monotonic() - began
    brokers_s = sum(cpu_seconds(broker.process.pid) for broker in brokers) - brokers_before_s
    print(
        f"{fields:3} to a message, {broker_count} brokers: {readings:9,} readings, "
        f"{readings / elapsed_s:9,.0f} saved/s, CPU {cpu_seconds(gateway.process.pid):.2f} s in the gateway "
        f"and {brokers_s:.2f} s in brokers",
        flush=True,
    )


if __name__ == "__main__":
    for case in sys.argv[1:] or ["1x1", "1x4", "10x1", "24x1", "10x4"]:
        with ExitStack() as stack:
            measure(stack, *map(int, case.split("x")))
