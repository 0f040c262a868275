"""Moves, mergers and splits of gateways that read a broker."""
import signal
from contextlib import ExitStack, contextmanager
from typing import Iterator

from gateway_harness import Broker, Gateway
from harness import Cluster, Json, wait_until
from site_steps import await_round, campus_of, end, final_rows

MOVED = campus_of({"s1": ["a"], "s2": ["b", "moved"]}, 500, group_by=["id"])
HELD = {"hold_s": 3600}
TAG = "plant.edge.t"


@contextmanager
def paused(gateway: Gateway) -> Iterator[None]:
    gateway.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        gateway.process.send_signal(signal.SIGCONT)


def held(segments: dict[str, list[str]]) -> Json:
    return campus_of(segments, 100, HELD)


def serve(cleanup: ExitStack, site: Cluster, broker: Broker, name: str, segment: str,
          *more: object) -> Gateway:
    return Gateway(cleanup, site, *more, "--mqtt", broker.url, "--lateness", 1, "--verdicts", "all",
                   "--spool", site.dir.parent / name, name=name, segment=segment)


def await_end_of_hold(site: Cluster, sensor: str) -> None:
    def has_ended() -> bool:
        last = await_round(site, 5)
        return not final_rows(site, last - 1, last, "--tag", f"id={sensor}")
    wait_until(has_ended, f"a final round without {sensor}")


def merge(cleanup: ExitStack, site: Cluster, broker: Broker, messages: dict[str, list[object]]) -> Gateway:
    """The messages are published while neither gateway reads."""
    first, second = (Gateway(cleanup, site, "--mqtt", broker.url, "--spool", site.dir.parent / name,
                             "--verdicts", "all", name=name, segment=name).ready() for name in ("s1", "s2"))
    end(second)
    second.command.insert(second.command.index("gateway") + 1, "s1")
    second.start()
    second.ready()
    with paused(second):
        first.hand_over()
        for sensor, payloads in messages.items():
            broker.publish(f"grove/s1/{sensor}", *payloads)
    return second


def stop_for_split(cleanup: ExitStack, site: Cluster, broker: Broker) -> tuple[Gateway, Gateway]:
    """The old gateway has stopped, and will start without s1. The new one waits for that."""
    def gateway(name: str, first: str, *rest: str) -> Gateway:
        return Gateway(cleanup, site, *rest, "--mqtt", broker.url, "--spool", site.dir.parent / name,
                       "--name", name, "--lateness", 300, name=name, segment=first)
    old = gateway("old", "s2", "s1").fully_ready()
    new = gateway("new", "s1")
    new.logged("listening ahead")
    end(old)
    old.command.remove("s1")
    return old, new
