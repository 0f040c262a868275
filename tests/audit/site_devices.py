"""The devices of the `site` run: loggers that flush at their own periods, edge nodes and meters."""
import json
import random
from contextlib import ExitStack
from pathlib import Path
from typing import Callable, Iterator, Optional

from acknowledgments import Message
from devices import Devices
from gateway_pair import GatewayPair, Writer
from lab_commands import Lab, Spawn
from modbus_meters import ModbusMeters
from site_model import HABITS, HELD, device_name, value
from sparkplug_node import SparkplugNode

MAPPING = {"topics": "dev/+", "wills": {"topic": "gone/+", "ends": "dev/+"}}
RETRY_ROUNDS = 10  # A mover sends each reading again so much later.
Flush = Callable[[list[Message]], bool]  # Sends them, or fails for now.


class SiteDevices(Devices):
    def __init__(self, lab: Lab, record: Path, scale: float, seed: int, spawn: Spawn,
                 cleanup: ExitStack) -> None:
        self.scale = scale
        self.seed = seed
        self.mapping = lab.folder / "mapping.json"
        self.mapping.write_text(json.dumps(MAPPING))
        self.moved_at: dict[int, int] = {}  # The newest acknowledged round of each segment's mover.
        super().__init__(lab, record, 4 + 12 * scale, spawn, cleanup)

    def gateway_arguments(self, names: list[str]) -> list[object]:
        return [f"{names[0][0]}-*", "--mapping", self.mapping, "--sparkplug", "--modbus"]

    def time_us(self, message: Message) -> int:
        return super().time_us(message) + int(self.clock["round_us"]) // 2

    def log(self, segment: int, name: str, flush: Flush) -> Iterator[None]:
        """Measures, and flushes what it has when that is due. It yields whenever it has to wait."""
        habit, device = HABITS[name], device_name(segment, name)
        dice = random.Random(f"{self.seed} {device}")
        sensors = self.devices[segment][device]
        is_held = habit.metrics[-1] in HELD
        period = habit.flush_s * (self.scale if habit.flush_s > 1 else 1) * self.campus.rounds_per_s
        backlog: list[Message] = []
        number, due, silent_until = self.first, self.first + dice.uniform(0, period), 0
        while backlog or number != self.last_end:
            while number + 0.5 <= self.now() and number != self.last_end:
                if number >= silent_until and dice.random() < habit.share:
                    is_end = is_held and dice.random() < 0.02 / habit.share
                    backlog.append(Message(segment, device, sensors, number, is_end=is_end))
                    silent_until = number + dice.randrange(25) * is_end
                number += 1
            if backlog and (self.now() >= due or number == self.last_end) and flush(backlog):
                # A held sensor's delay varies, so that its repeats cannot just wait for it.
                due = self.now() + period * (dice.uniform(0, 1) if is_held else 1)
            yield

    def drive(self, loggers: list[Iterator[None]]) -> None:
        while loggers and not self.closing.wait(0.02):
            loggers = [one for one in loggers if next(one, True) is None]

    def note_sending(self, message: Message) -> None:
        if not message.sent:
            message.sent = self.now()
            self.transcript.messages.append(message)

    def write(self, writer: Writer, batch: list[Message]) -> Optional[int]:
        for message in batch:
            self.note_sending(message)
        status = writer.write("".join(
            f"air,sensor={self.campus.sensors[sensor].name} "
            f"value={-1 if one.is_end else value(one.segment, sensor, one.round)} {self.time_us(one)}\n"
            for one in batch for sensor in one.sensors))
        for message in batch:
            # A 400 does not say which of several were taken, nor a 503 that none was.
            message.unanswered += status in (None, 503) or (status == 400 and len(batch) > 1)
            if status == 204:
                message.acknowledged.append(self.now())
        return status

    def by_http(self, pair: GatewayPair, is_singly: bool) -> Flush:
        writer = Writer(pair.ports)

        def flush(backlog: list[Message]) -> bool:
            while batch := backlog[:1 if is_singly else None]:
                if (status := self.write(writer, batch)) not in (204, 400):
                    return False
                for message in batch if status == 400 else []:
                    message.refused.append(self.now())
                del backlog[:len(batch)]
            return True
        return flush

    def to_every_gateway(self) -> Flush:
        """For a sensor that edits move about. Each building gets each reading twice."""
        writers = [Writer(pair.ports) for pair in self.pairs]
        earlier: list[Message] = []
        was_long = False

        def flush(backlog: list[Message]) -> bool:
            nonlocal was_long
            is_long = len(backlog) > self.transcript.lateness
            if is_long and was_long:  # A starved process would stay behind, and send only late readings.
                del backlog[:-RETRY_ROUNDS]
            was_long = False
            # Sending all that is too late, one by one, would take as long as the outage did.
            del backlog[RETRY_ROUNDS:-int(self.transcript.lateness) - RETRY_ROUNDS]
            while backlog:
                message = backlog[0]
                if not all([self.write(writer, [message]) in (204, 400) for writer in writers]):
                    return False
                if message.acknowledged:
                    self.moved_at[message.segment] = message.round
                else:
                    message.refused.append(self.now())
                earlier.append(backlog.pop(0))
                if len(earlier) > RETRY_ROUNDS:
                    again = earlier.pop(0)
                    for writer in writers:
                        self.write(writer, [again])
            was_long = is_long
            return True
        return flush

    def by_mqtt(self, pair: GatewayPair, encode: Callable[[Message], tuple[str, bytes]]) -> Flush:
        encoded: list[tuple[str, bytes]] = []  # The backlog's first. Encoding it again would skip a sequence.

        def flush(backlog: list[Message]) -> bool:
            while backlog:
                self.note_sending(backlog[0])
                pair.tap.messages.append(backlog[0])
                encoded[:] = encoded or [encode(backlog[0])]
                if not pair.broker.publish(len(pair.tap.messages) - 1, *encoded[0]):
                    return False
                del backlog[0], encoded[0]
            return True
        return flush

    @staticmethod
    def values(message: Message) -> list[int]:
        return [value(message.segment, sensor, message.round) for sensor in message.sensors]

    def as_json(self, message: Message) -> tuple[str, bytes]:
        if message.is_end:
            return f"gone/{message.device}", b"offline"
        fields = {str(index): one for index, one in enumerate(self.values(message))}
        return f"dev/{message.device}", json.dumps(fields | {"ts": self.time_us(message)}).encode()

    def as_sparkplug(self, node: SparkplugNode) -> Callable[[Message], tuple[str, bytes]]:
        return lambda message: node.die() if message.is_end else node.report(
            message.round, self.time_us(message) // 1000, self.values(message))

    def read_meter(self, unit: int, first: int, count: int) -> list[int]:
        device = device_name(unit - 1, "meter")
        sensors = self.devices[unit - 1][device][first:first + count]
        message = Message(unit - 1, device, sensors, int(self.now()))
        self.note_sending(message)
        return self.values(message)

    def serve_meters(self, ports: list[int]) -> None:
        for port in ports:
            ModbusMeters(port, self.read_meter, self.spawn, self.cleanup)

    def begin(self, first: int) -> None:
        self.first = first
        for pair in self.pairs:
            publishers: list[Iterator[None]] = []
            for segment in pair.segments:
                for name, habit in HABITS.items():
                    if habit.door == "http":
                        flush = self.to_every_gateway() if name == "mover" else self.by_http(
                            pair, is_singly=name == "tardy")
                        self.threads.append(self.spawn(self.drive, [self.log(segment, name, flush)]))
                    elif habit.door != "modbus":
                        encode = self.as_json if habit.door == "mqtt" else self.as_sparkplug(
                            SparkplugNode(device_name(segment, name)))
                        publishers.append(self.log(segment, name, self.by_mqtt(pair, encode)))
            self.threads.append(self.spawn(self.drive, publishers))

    def write_record(self) -> None:
        self.transcript.write(self.folder)
        saved = {one: dict(self.saved[one]) for one in list(self.saved)}
        (self.folder / "saved.json").write_text(json.dumps(saved))
