"""A steady flow of messages, each for a sensor of its own, so that the totals show any loss or copy."""
import socket
import struct
import threading
from collections import defaultdict
from contextlib import ExitStack
from decimal import Decimal

from gateway_harness import now_ms
from harness import Cluster, Json, wait_until
from mqtt_peers import sized, variable
from site_steps import campus_of

STEPS = 3000
STEP_S = 0.02
KINDS = ("untimed", "timed", "sparkplug")
Totals = tuple[int, Decimal, Decimal]


def load_campus(segment: str = "s1") -> Json:
    """The segments s1 and s2, with the load's sensors in one of them. Each kind is a series."""
    campus = campus_of({"s1": ["a"], "s2": ["b"]}, 100, {"max": STEPS, "resolution": 1})
    sensors = next(each["sensors"] for each in campus["segments"] if each["name"] == segment)
    sensors += [{"name": f"{kind}.n", "count": STEPS, "metric": "t", "tags": {"id": kind}} for kind in KINDS]
    return campus


def totals_of(values: range) -> Totals:
    return len(values), Decimal(sum(values)), Decimal(sum(value * value for value in values))


def totals(site: Cluster) -> dict[str, Totals]:
    found: dict[str, Totals] = defaultdict(lambda: totals_of(range(0)))
    for row in site.results():
        count, total, squares = found[kind := row["group"]["id"]]
        found[kind] = (count + row["count"], total + Decimal(row["sum"]),
                       squares + Decimal(row["sum_squares"]))
    return found


def sparkplug_payload(sequence: int, metrics: list[bytes]) -> bytes:
    fields = b"".join(b"\x12" + sized(metric) for metric in metrics)
    return b"\x08" + variable(now_ms()) + fields + b"\x18" + variable(sequence % 256)


class Load:
    """Step N gives the value N to the sensor KIND.n.N, at QoS 1."""

    def __init__(self, cleanup: ExitStack, port: int, root: str, kinds: tuple[str, ...] = KINDS) -> None:
        self.root, self.kinds = root, kinds
        self.steps = 0
        self.connection = cleanup.enter_context(socket.create_connection(("127.0.0.1", port), timeout=30))
        self.answers = cleanup.enter_context(self.connection.makefile("rb"))
        self.connection.sendall(b"\x10" + sized(b"\0\4MQTT\4\2\0\0\0\4load"))
        assert self.answers.read(4) == b"\x20\2\0\0"
        if "sparkplug" in kinds:
            # Doubles that are null, with their steps as names.
            self.publish("spBv1.0/sparkplug/NBIRTH/n", sparkplug_payload(0, [
                b"\x0a" + sized(b"%d" % step) + b"\x10" + variable(step + 1) + b"\x20\x0a\x38\x01"
                for step in range(STEPS)]))
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.run)
        self.thread.start()
        cleanup.callback(self.stop)

    def publish(self, topic: str, payload: bytes) -> None:
        self.connection.sendall(b"\x32" + sized(len(topic).to_bytes(2) + topic.encode() + b"\0\1" + payload))
        assert self.answers.read(4) == b"\x40\2\0\1"

    def run(self) -> None:
        while self.steps < STEPS and not self.is_stopped.wait(STEP_S):
            step = self.steps
            metric = b"\x10" + variable(step + 1) + b"\x69" + struct.pack("<d", step)
            messages = {"untimed": (f"{self.root}/untimed/n/{step}", b"%d" % step),
                        "timed": (f"{self.root}/timed/n/{step}", b"%d %d" % (step, now_ms())),
                        "sparkplug": ("spBv1.0/sparkplug/NDATA/n", sparkplug_payload(step + 1, [metric]))}
            for kind in self.kinds:
                self.publish(*messages[kind])
            self.steps += 1

    def go_on(self, steps: int = 25) -> None:
        end = self.steps + steps
        wait_until(lambda: self.steps >= end, "more load")

    def stop(self) -> None:
        self.is_stopped.set()
        self.thread.join()

    def assert_all_count_once(self, site: Cluster) -> None:
        self.stop()
        expected = totals_of(range(self.steps))
        try:
            wait_until(lambda: all(totals(site)[kind][1] >= expected[1] for kind in self.kinds), "the load")
        finally:
            assert {kind: totals(site)[kind] for kind in self.kinds} == dict.fromkeys(self.kinds, expected)
