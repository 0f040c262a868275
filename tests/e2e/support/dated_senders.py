"""Senders whose rows bear times."""
from contextlib import ExitStack

from gateway_harness import now_ms
from grove_client import Sender
from harness import Cluster

SEGMENTS = {"a": ["w", "x", "y"], "b": ["z"]}


def send_dated(site: Cluster, sensors: str, ahead_s: int = 0) -> set[str]:
    rows = "".join(f"{now_ms() // 1000 + ahead_s},{name},7\n" for name in sensors)
    verdicts = site.run("send", "-", stdin="time,sensor,value\n" + rows).stdout
    return {line.split(",")[2] for line in verdicts.splitlines()[1:]}


def flush(sender: Sender, rounds: range) -> set[str]:
    receipts = [sender.send(number, [7] * len(sender.sensors)) for number in rounds]
    return {verdict.value for receipt in receipts for verdict in receipt.wait(20).verdicts.values()}


def attach(cleanup: ExitStack, site: Cluster, sensors: str) -> Sender:
    sender = Sender(site.dir, list(sensors))
    cleanup.callback(sender.abandon)
    return sender
