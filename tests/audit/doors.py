"""The other ways in: each feeds one segment, can crash, and records what it offers and hears."""
import json
import random
import threading
import time
import urllib.request
from abc import ABC, abstractmethod
from contextlib import ExitStack
from typing import Optional

from door_record import DoorRecord
from grove_client import Receipt, Sender
from judge import Life
from lab_commands import (MOSQUITTO, NO_ANSWER, PATIENCE_S, Lab, Process, Spawn, free_port, gateway_flags,
                          launch, wait_for, whole_lines)

LATENESS_S = 5
OVERLAP_ROUNDS = 5  # A new life offers these again, with other values.


class Door(ABC):
    """One thread calls step() and strike()."""

    def __init__(self, lab: Lab, record: DoorRecord, segment: int, spawn: Spawn, cleanup: ExitStack) -> None:
        self.lab = lab
        self.record = record
        self.segment = segment
        self.name = lab.campus.segments[segment]["name"]
        self.sensors = [sensor.name for sensor in lab.campus.sensors if sensor.segment == segment]
        self.spawn = spawn
        self.cleanup = cleanup
        self.life: Optional[Life] = None
        self.open()

    def launch(self, *command: object) -> Process:
        return launch(self.cleanup, self.lab.folder / f"{self.name}.log", *command)

    @abstractmethod
    def open(self) -> None:
        """Returns once it could take readings."""

    @abstractmethod
    def step(self, first: int, due: int, last_end: Optional[int]) -> bool:
        """Offers the rounds before `due`, and says whether all have their verdicts."""

    @abstractmethod
    def strike(self, verb: str, due: int) -> bool:
        """Crashes it or starts its twin, if that can be done now."""


class Gateway(Door):
    """Its spool outlives a crash, so it has one life, and every reading that it took is owed a verdict."""

    def open(self) -> None:
        self.port = free_port()
        self.crasher: Optional[threading.Thread] = None
        self.verdicts: dict[tuple[int, str], set[str]] = {}
        self.retried: set[int] = set()
        self.was_answered = True
        self.start()
        wait_for(lambda: gateway_flags(self.port, *self.ready_metrics()), f"the gateway of {self.name}")
        self.clock = self.lab.await_leader()["campus"]

    def options(self) -> list[object]:
        return ["--influx", self.port]

    def start(self) -> None:
        self.process = self.launch(*self.lab.command("gateway", self.name, "--lateness", LATENESS_S,
                                                     *self.options()))
        self.listener = self.spawn(self.listen, self.process)

    def ready_metrics(self) -> tuple[str, ...]:
        return ("attached",)

    def listen(self, process: Process) -> None:
        for line in map(json.loads, whole_lines(process)):
            number, sensor, verdict = line["round"], line["sensor"], line["verdict"]
            if number in self.retried and verdict in ("refused:duplicate", "refused:late"):
                continue  # It answers the second copy. The first must still hear `saved`.
            known = self.verdicts.setdefault((number, sensor), set())
            if verdict not in known:  # The same one may be printed again after a crash.
                assert self.life
                self.record.hear(self.life, sensor, number, verdict)
                known.add(verdict)

    def time_us(self, number: int) -> int:
        return int(self.clock["origin_unix_us"] + number * self.clock["round_us"])

    def offer(self, life: Life, rounds: range) -> bool:
        """A backlog goes in one request. Round by round it would grow wherever an answer takes a round."""
        body = "".join(f"air,sensor={name} value={value} {self.time_us(number)}000\n"
                       for number in rounds for name, value in self.record.values(life, number).items())
        try:
            urllib.request.urlopen(f"http://127.0.0.1:{self.port}/write", body.encode(), timeout=10).close()
        except NO_ANSWER as error:
            if isinstance(getattr(error, "reason", None), ConnectionRefusedError):
                return False
            if getattr(error, "code", 0) != 400:
                self.retried.update(rounds)
                return False
        return True

    def step(self, first: int, due: int, last_end: Optional[int]) -> bool:
        life = self.life = self.life or self.record.begin_life(self.segment, first)
        self.record.unordered_lives.add(life.id)
        if life.end < due:
            # Every round of a request that fails may be refused as a copy, so a gateway is tried with one.
            end = due if self.was_answered else life.end + 1
            self.was_answered = self.offer(life, range(life.end, end))
            life.end = end if self.was_answered else life.end
        return len(self.verdicts) >= (due - first) * len(self.sensors)

    def crash(self) -> None:
        time.sleep(random.uniform(0, 0.1))
        self.process.kill()
        self.listener.join()
        time.sleep(0.5)
        self.start()

    def strike(self, verb: str, due: int) -> bool:
        """From another thread, so that it can fall in the middle of a request."""
        if possible := not (self.crasher and self.crasher.is_alive()):
            self.crasher = self.spawn(self.crash)
        return possible


class MqttGateway(Gateway):
    def open(self) -> None:
        self.broker_port = free_port()
        settings = self.lab.folder / f"{self.name}.conf"
        settings.write_text(f"listener {self.broker_port} 127.0.0.1\nallow_anonymous true\n"
                            "max_queued_messages 0\n")
        self.launch(MOSQUITTO, "-c", settings)
        super().open()
        self.publishers = {
            device: self.launch("mosquitto_pub", "-h", "127.0.0.1", "-p", self.broker_port, "-q", 1, "-l",
                                "-t", f"grove/{self.name}/{device}")
            for device in {sensor.rpartition(".")[0] for sensor in self.sensors}}

    def options(self) -> list[object]:
        return ["--mqtt", f"mqtt://127.0.0.1:{self.broker_port}", "--metrics", self.port]

    def ready_metrics(self) -> tuple[str, ...]:
        return (*super().ready_metrics(), "broker_connected")

    def offer(self, life: Life, rounds: range) -> bool:
        for number in rounds:
            self.publish(self.record.values(life, number), self.time_us(number))
        return True

    def publish(self, values: dict[str, str], time_us: int) -> None:
        for device, publisher in self.publishers.items():
            fields = "".join(f'"{sensor.rpartition(".")[2]}": {value}, ' for sensor, value in values.items()
                             if sensor.rpartition(".")[0] == device)
            print(f'{{{fields}"ts": {time_us}}}', file=publisher.stdin)


class SendCommand(Door):
    """It gets each round through a pipe as it falls due, so it must make up for every delay by itself."""

    def open(self) -> None:
        self.has_heard = False

    def start(self, first: int) -> None:
        self.life = self.record.begin_life(self.segment, first)
        self.has_heard = False
        self.process = self.launch(*self.lab.command("send", "-"))
        self.listener = self.spawn(self.listen, self.process, self.life)
        print("round", *self.sensors, sep=",", file=self.process.stdin)

    def listen(self, process: Process, life: Life) -> None:
        for number, sensor, verdict in (line.strip().split(",") for line in whole_lines(process)):
            if number != "round":
                self.record.hear(life, sensor, int(number), verdict)
                self.has_heard = True

    def step(self, first: int, due: int, last_end: Optional[int]) -> bool:
        if not self.life:
            self.start(first)
        assert self.life and self.process.stdin
        while self.life.end < due:
            values = self.record.values(self.life, self.life.end).values()
            self.process.stdin.write(f"{self.life.end},{','.join(values)}\n")
            self.life.end += 1
        if due == last_end:
            self.process.stdin.close()
        return self.process.poll() == 0 and not self.listener.is_alive()

    def strike(self, verb: str, due: int) -> bool:
        if possible := self.has_heard:
            assert self.life
            self.process.kill()
            self.listener.join()
            self.life.crashed = 1
            self.start(max(self.life.first, self.life.end - OVERLAP_ROUNDS))
        return possible


class PythonClient(Door):
    def open(self) -> None:
        self.newest = self.attach()
        self.running: list[tuple[Sender, Life, list[Receipt]]] = []

    def attach(self) -> Sender:
        sender = Sender(self.lab.directory, self.sensors, attach_timeout_s=PATIENCE_S)
        self.cleanup.callback(sender.abandon)
        return sender

    def begin_life(self, first: int) -> None:
        self.life = self.record.begin_life(self.segment, first)
        self.running.append((self.newest, self.life, []))

    def step(self, first: int, due: int, last_end: Optional[int]) -> bool:
        self.first = first
        if not self.life:
            self.begin_life(first)
        for sender, life, receipts in self.running:
            while life.end < due and not sender.stopped:
                receipts.append(sender.send(life.end, self.record.values(life, life.end)))
                life.end += 1
            while receipts and receipts[0].done:
                receipt = receipts.pop(0)
                for sensor, verdict in receipt.verdicts.items():
                    self.record.hear(life, sensor, receipt.round, str(verdict))
        return not any(receipts for _, _, receipts in self.running)

    def strike(self, verb: str, due: int) -> bool:
        if verb == "crash":
            for sender, life, _ in self.running:
                sender.abandon()
                life.crashed = 1
            self.running.clear()
        self.newest = self.attach()
        self.begin_life(max(self.first, due - OVERLAP_ROUNDS))
        return True
