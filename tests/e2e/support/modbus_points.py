"""Modbus devices on loopback, and their points."""
import json
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from gateway_harness import free_port, is_listening, spawn
from harness import wait_until
from modbus_bus import Bus, Reply, Request


class Device:
    def __init__(self, cleanup: ExitStack, units: dict[int, dict[str, list[int]]]) -> None:
        self.cleanup = cleanup
        self.port = free_port()
        self.host = f"127.0.0.1:{self.port}"
        self.start(units)

    def start(self, units: dict[int, dict[str, list[int]]]) -> None:
        program = Path(__file__).with_name("modbus_device.py")
        self.process = spawn(self.cleanup, [sys.executable, program, self.port, json.dumps(units)])
        wait_until(lambda: is_listening(self.port), "the Modbus device")


def point(bus: Bus, address: int = 0, **settings: object) -> dict[str, str]:
    given = {"host": bus.host, "register": f"holding:{address}", "type": "int16", "poll_s": 0.5, **settings}
    return {f"modbus_{name}": str(value) for name, value in given.items()}


def holding(*words: int) -> Callable[[Request], Reply]:
    return lambda request: list(words[request.address:request.address + request.size])
