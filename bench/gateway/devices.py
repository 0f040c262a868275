"""Times one gateway as it polls 24,000 Modbus sensors, and as it drains a backlog of Sparkplug data.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/devices.py
"""
import asyncio
import json
import random
import resource
import struct
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from gateway_harness import Broker, Gateway, now_ms
from harness import Cluster, Json, small_campus, wait_until
from mqtt_rate import cpu_seconds
from sparkplug_nodes import AHU_DATA, EdgeNode, metric
from throughput import start_fast_cluster

SAVED = 'verdicts_total.*"saved"'
POLLED_SENSORS = 24_000
POLL_SECONDS = 15


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Every tenth unit never answers. pymodbus is too slow to stand for a campus."""
    with suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            transaction, unit, function, count = struct.unpack(">I2xBB2xH", await reader.readexactly(12))
            if unit % 10 != 0:
                head = struct.pack(">IHBBB", transaction, 3 + 2 * count, unit, function, 2 * count)
                writer.write(head + bytes([0, 21]) * count)
    writer.close()


def measure_modbus(cleanup: ExitStack, loop: asyncio.AbstractEventLoop, hosts: int, units: int) -> None:
    servers = [asyncio.run_coroutine_threadsafe(asyncio.start_server(answer, "127.0.0.1"), loop).result()
               for _ in range(hosts)]
    devices = [(server.sockets[0].getsockname()[1], (place * units + unit) % 240 + 1)
               for place, server in enumerate(servers) for unit in range(units)]
    campus: Json = {**small_campus(1), "round_ms": 1000}
    campus["segments"][0]["sensors"] = [
        {"name": f"{port}.{unit}.{address}", "metric": "temperature", "tags": {
            "modbus_host": f"127.0.0.1:{port}", "modbus_unit_id": str(unit),
            "modbus_register": f"holding:{address}", "modbus_type": "int16", "modbus_scale": "0.1"}}
        for port, unit in devices for address in range(POLLED_SENSORS // len(devices))]
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    cluster = Cluster(folder / "run", folder / "campus.json")
    cluster.campus_file.write_text(json.dumps(campus))
    cleanup.callback(cluster.down)
    cluster.up()
    gateway = Gateway(cleanup, cluster, "--modbus", "--metrics", 0, "--verdicts", "refused").ready()
    wait_until(lambda: gateway.metric("dead_modbus_devices") == len(devices) // 10, "the dead devices")
    time.sleep(2)
    saved, cpu_s, began = gateway.metric(SAVED), cpu_seconds(gateway.process.pid), time.monotonic()
    time.sleep(POLL_SECONDS)
    saved, elapsed_s = gateway.metric(SAVED) - saved, time.monotonic() - began
    cores = (cpu_seconds(gateway.process.pid) - cpu_s) / elapsed_s
    pages = int(Path(f"/proc/{gateway.process.pid}/statm").read_text().split()[1])
    print(f"Modbus, {hosts} hosts of {units} units: {saved / POLL_SECONDS:,.0f} saved/s "
          f"of {POLLED_SENSORS * 0.9:,.0f}, {cores:.2f} cores, "
          f"{pages * resource.getpagesize() / 1e6:.0f} MB", flush=True)


def measure_sparkplug(cleanup: ExitStack, sensors: int, messages: int) -> None:
    cluster = start_fast_cluster(cleanup, sensors)
    folder = cluster.dir.parent
    broker = Broker(cleanup, folder, "allow_anonymous true\nlog_dest none\nset_tcp_nodelay true")
    (folder / "names.csv").write_text(
        "name,sensor\n" + "".join(f"plant.edge.ahu.t{index},f1-t.{index}\n" for index in range(sensors)))
    gateway = Gateway(cleanup, cluster, "--mqtt", broker.url, "--sparkplug",
                      "--aliases", folder / "names.csv", "--metrics", 0, "--verdicts", "none").ready()
    node = EdgeNode(cleanup, broker, folder)
    node.be_born(*(metric(f"t{index}", 20, alias=index) for index in range(sensors)))
    wait_until(lambda: gateway.metric(SAVED) == sensors, "the birth")
    gateway.process.terminate()
    gateway.process.wait()
    start_ms = now_ms()
    for number in range(messages):
        values = [{"alias": index, "floatValue": random.uniform(18, 25)} for index in range(sensors)]
        node.start_call("publishBare", AHU_DATA, {"timestamp": start_ms + number, "metrics": values})
    node.await_calls()
    time.sleep(max(0, start_ms + messages - now_ms()) / 1000)
    began = time.monotonic()
    gateway.start()
    wait_until(lambda: gateway.metric(SAVED) == sensors * messages, "every verdict", 60)
    rate = sensors * messages / (time.monotonic() - began)
    print(f"Sparkplug, {sensors} to a message: {rate:,.0f} saved/s, "
          f"CPU {cpu_seconds(gateway.process.pid):.2f} s for {sensors * messages:,}", flush=True)


if __name__ == "__main__":
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    devices_loop = asyncio.new_event_loop()
    threading.Thread(target=devices_loop.run_forever, daemon=True).start()
    for host_count, unit_count in (1200, 1), (40, 30):
        with ExitStack() as stack:
            measure_modbus(stack, devices_loop, host_count, unit_count)
    for sensor_count, message_count in (10, 20_000), (240, 4000):
        with ExitStack() as stack:
            measure_sparkplug(stack, sensor_count, message_count)
