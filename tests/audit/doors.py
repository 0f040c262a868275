"""The other ways in: each feeds one segment, can crash, and records what it offers and hears."""
import json
import random
import sys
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
SEND_FILE_ROUNDS = 3000
LATE_START_S = 1.5  # `grove send --rate` paces from its attach, so it never makes up for a late one.
MAX_LATE_STARTS_IN_A_ROW = 3  # Past this a sender stays, and its lag counts as a backlog.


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

    def offer(self, number: int, values: dict[str, str], time_us: int) -> bool:
        body = "".join(f"air,sensor={name} value={value} {time_us}000\n" for name, value in values.items())
        was_retried = number in self.retried
        try:
            urllib.request.urlopen(f"http://127.0.0.1:{self.port}/write", body.encode(), timeout=10).close()
        except NO_ANSWER as error:
            self.retried.add(number)
            return was_retried and getattr(error, "code", 0) == 400
        return True

    def step(self, first: int, due: int, last_end: Optional[int]) -> bool:
        life = self.life = self.life or self.record.begin_life(self.segment, first)
        self.record.unordered_lives.add(life.id)
        while life.end < due:
            time_us = self.clock["origin_unix_us"] + life.end * self.clock["round_us"]
            if not self.offer(life.end, self.record.values(life, life.end), time_us):
                break
            life.end += 1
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

    def offer(self, number: int, values: dict[str, str], time_us: int) -> bool:
        for device, publisher in self.publishers.items():
            fields = "".join(f'"{sensor.rpartition(".")[2]}": {value}, ' for sensor, value in values.items()
                             if sensor.rpartition(".")[0] == device)
            print(f'{{{fields}"ts": {time_us}}}', file=publisher.stdin)
        return True


class SendCommand(Door):
    """`grove send` says goodbye at the end of its file, so files reach far ahead, and it is killed first."""

    def open(self) -> None:
        self.has_heard = False
        self.started_late = False
        self.late_starts = 0
        self.saved_below = 0
        self.owed_below: Optional[int] = None
        self.is_last = False

    def start(self, first: int, end: int) -> None:
        life = self.life = self.record.begin_life(self.segment, first)
        life.end = end
        path = self.lab.folder / f"{self.name}.csv"
        with path.open("w") as file:
            print("round", *self.sensors, sep=",", file=file)
            for number in range(first, end):
                print(number, *self.record.values(life, number).values(), sep=",", file=file)
        self.has_heard = False
        self.owed_below = None
        self.process = self.launch(*self.lab.command("send", path, "--rate", self.lab.campus.rounds_per_s))
        self.listener = self.spawn(self.listen, self.process, life)

    def listen(self, process: Process, life: Life) -> None:
        launched = time.monotonic()
        for number, sensor, verdict in (line.strip().split(",") for line in whole_lines(process)):
            if number != "round":
                self.record.hear(life, sensor, int(number), verdict)
                if not self.has_heard:
                    self.started_late = time.monotonic() - launched > LATE_START_S
                    self.late_starts = self.late_starts + 1 if self.started_late else 0
                if verdict == "saved" and sensor == self.sensors[0]:
                    self.saved_below = int(number) + 1
                self.has_heard = True

    def is_late_but_working(self, due: int) -> bool:
        """It must first get all that was due at its first verdict saved, so that a stall still shows."""
        if not self.started_late or self.late_starts > MAX_LATE_STARTS_IN_A_ROW:
            return False
        self.owed_below = self.owed_below or due
        if self.saved_below < self.owed_below:
            return False
        print(f"{self.name} started late, and is replaced", file=sys.stderr)
        return True

    def replace(self, due: int, end: int) -> None:
        assert self.life
        self.process.kill()
        self.listener.join()
        # It began no sooner than its first round was due, so it cannot be ahead of the clock.
        self.life.end, self.life.crashed = min(self.life.end, due + 2), 1
        self.start(max(self.life.first, due - OVERLAP_ROUNDS), end)

    def step(self, first: int, due: int, last_end: Optional[int]) -> bool:
        if not self.life:
            self.start(first, first + SEND_FILE_ROUNDS)
        elif self.has_heard and not self.is_last and (
                last_end or self.is_late_but_working(due) or self.life.end - due < SEND_FILE_ROUNDS / 2):
            self.is_last = bool(last_end)
            self.replace(due, last_end or due + SEND_FILE_ROUNDS)
        return self.is_last and self.process.poll() == 0 and not self.listener.is_alive()

    def strike(self, verb: str, due: int) -> bool:
        if possible := self.has_heard:
            self.replace(due, due + SEND_FILE_ROUNDS)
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
