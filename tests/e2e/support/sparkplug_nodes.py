"""Eclipse Tahu's edge node, and the payloads that it sends."""
import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import Broker, now_ms
from harness import PEERS, Json, wait_until

REBIRTH = {"Node Control/Rebirth": True}
AHU_DATA = "spBv1.0/plant/DDATA/edge/ahu"
AHU = {"temperature": ["plant.edge.ahu.in", "plant.edge.ahu.out"]}


class EdgeNode:
    """It answers no command by itself, so that a test decides what happens meanwhile."""

    def __init__(self, cleanup: ExitStack, broker: Broker, folder: Path, name: str = "edge") -> None:
        self.output = folder / f"{name}.out"
        self.calls = 0
        program = PEERS / "sparkplug/edge_node.js"
        with self.output.open("w") as output:
            self.process = cleanup.enter_context(subprocess.Popen(
                ["node", program, broker.url, "plant", name], stdin=subprocess.PIPE, stdout=output,
                text=True))
        cleanup.callback(self.process.kill)
        self.call("awaitConnection")  # Otherwise the first message would be as old as Node's start is long.

    def call(self, *call: object) -> None:
        self.start_call(*call)
        self.await_calls()

    def start_call(self, *call: object) -> None:
        print(json.dumps(call), file=self.process.stdin, flush=True)
        self.calls += 1

    def await_calls(self) -> None:
        wait_until(lambda: self.output.read_text().count("done\n") == self.calls, "the node to publish")

    def commands(self) -> list[Json]:
        return [json.loads(line) for line in self.output.read_text().split("\n")[:-1] if line != "done"]

    def await_request(self, earlier: int = 0) -> None:
        wait_until(lambda: len(self.commands()) > earlier, "a request for a rebirth")
        assert self.commands()[-1] == REBIRTH

    def be_born(self, *metrics: Json) -> None:
        self.call("publishNodeBirth", payload())
        self.call("publishDeviceBirth", "ahu", payload(*metrics))


def payload(*metrics: Json) -> Json:
    return {"timestamp": now_ms(), "metrics": list(metrics)}


def metric(name: str, value: object, kind: str = "Float", **more: object) -> Json:
    return {"name": name, "value": value, "type": kind, **more}


def quality(code: int) -> Json:
    return {"Quality": {"type": "Int32", "value": code}}


def aliased(alias: int, value: float, unix_ms: int) -> Json:
    return payload({"alias": alias, "floatValue": value, "timestamp": unix_ms})
