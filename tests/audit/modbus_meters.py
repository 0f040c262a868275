"""Modbus TCP units at one address, each of which is sometimes silent or slow."""
import random
import socket
import struct
import time
from contextlib import ExitStack, suppress
from typing import Callable

from lab_commands import Spawn
from site_model import METERS_HOST

REQUEST = struct.Struct("!HHHBBHH")  # Transaction, protocol, length, unit, function, address, registers.
Meter = Callable[[int, int, int], list[int]]  # Takes a unit, a first value and a count, and gives the values.


class ModbusMeters:
    def __init__(self, port: int, meter: Meter, spawn: Spawn, cleanup: ExitStack) -> None:
        self.meter = meter
        self.spawn = spawn
        self.dice = random.Random(0)
        self.listener = cleanup.enter_context(socket.create_server((METERS_HOST, port)))
        cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        spawn(self.accept)

    def accept(self) -> None:
        with suppress(OSError):
            while True:
                self.spawn(self.serve, self.listener.accept()[0])

    def serve(self, gateway: socket.socket) -> None:
        with gateway, suppress(OSError), gateway.makefile("rb") as stream:
            while len(request := stream.read(REQUEST.size)) == REQUEST.size:
                transaction, _, _, unit, function, address, registers = REQUEST.unpack(request)
                if self.dice.random() < 0.01:
                    continue
                time.sleep(self.dice.choices([0, 0.3], [20, 1])[0])
                values = self.meter(unit, address // 2, registers // 2)
                gateway.sendall(struct.pack(f"!HHHBBB{len(values)}I", transaction, 0, 3 + 2 * registers, unit,
                                            function, 2 * registers, *values))
