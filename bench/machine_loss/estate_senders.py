"""Sources that use no gateway, and fill the record with verdicts."""
import ctypes
import random
import subprocess
import threading
import time
from contextlib import suppress
from typing import Mapping, Optional

from estate import PATIENCE_S, SENDERS_MACHINE, Estate, as_machine, group_of
from grove_client import GroveError, Receipt, Sender, Unavailable
from harness import GROVE, wait_until
from tellings import Message, Record, kind_of, values_of


class Source:
    """Runs one process or sender after another. The manual asks for a new one after a restore."""

    def __init__(self, estate: Estate, record: Record, name: str) -> None:
        self.estate, self.name = estate, name
        self.sensors = [f"{name}.{bit}" for bit in range(kind_of(name).sensors)]
        self.messages = record.messages[name] = list[Message]()
        self.must_crash = threading.Event()
        self.restores = 0

    def run(self, is_over: threading.Event) -> None:
        ctypes.CDLL(None).setfsgid(group_of(SENDERS_MACHINE))  # For this thread, and those that it starts.
        while not is_over.wait(0.3):
            wait_until(lambda: self.estate.restores % 2 == 0, "a restore", PATIENCE_S)
            self.must_crash.clear()
            self.restores = self.estate.restores
            self.live(is_over)

    def live(self, is_over: threading.Event) -> None:
        raise NotImplementedError

    def is_struck(self) -> bool:
        return self.must_crash.is_set() or self.restores != self.estate.restores

    def first_stamp(self) -> int:
        """A successor offers some rounds that its predecessor may have had saved."""
        return max(0, int(self.estate.now()) - random.choice([0, 20, 200]))

    def measure(self, first: int) -> list[Message]:
        now = self.estate.now()
        messages = [Message(stamp, sent_at=now) for stamp in range(first, int(now) + 1)]
        self.messages += messages
        return messages

    def values(self, message: Message) -> list[int]:
        return values_of(message.stamp, kind_of(self.name).everyone)

    def hear(self, message: Message, verdicts: Mapping[str, str]) -> None:
        for sensor, verdict in verdicts.items():
            bit = 1 << self.sensors.index(sensor)
            message.saved |= bit * (verdict == "saved")
            message.refused |= bit * verdict.startswith("refused:")
            if verdict != "saved":
                message.refusal = verdict
        message.answered_at = self.estate.now()


class Command(Source):
    """`grove send -`."""

    def live(self, is_over: threading.Event) -> None:
        sent: dict[int, Message] = {}
        with (self.estate.folder / f"{self.name}.log").open("a") as log:
            process = subprocess.Popen(
                [*as_machine(SENDERS_MACHINE), GROVE, "send", "-", "--dir", self.estate.cluster.dir],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        self.estate.cleanup.callback(process.kill)
        listener = threading.Thread(target=self.listen, args=[process, sent], daemon=True)
        listener.start()
        assert process.stdin
        with suppress(BrokenPipeError), process.stdin:
            print("round", *self.sensors, sep=",", file=process.stdin)
            stamp = self.first_stamp()
            while not is_over.wait(0.1) and not self.is_struck():
                for message in self.measure(stamp):
                    sent[message.stamp], stamp = message, message.stamp + 1
                    print(message.stamp, *self.values(message), sep=",", file=process.stdin, flush=True)
            if not is_over.is_set():
                process.kill()
        process.wait(PATIENCE_S)
        listener.join()

    def listen(self, process: "subprocess.Popen[str]", sent: dict[int, Message]) -> None:
        for line in process.stdout or ():
            if line[0].isdigit() and line.endswith("\n"):
                stamp, sensor, verdict = line.strip().split(",")[:3]
                self.hear(sent[int(stamp)], {sensor: verdict})
                if verdict in ("refused:retired", "refused:not_allowed"):
                    self.must_crash.set()


class Library(Source):
    """A Python sender. Its predecessor is left running, so the two are twins until that is fenced."""

    def __init__(self, estate: Estate, record: Record, name: str) -> None:
        super().__init__(estate, record, name)
        self.unanswered: list[tuple[Message, Receipt]] = []
        self.next_stamps: dict[Sender, int] = {}

    def attach(self, token: Optional[int] = None, was_granted: bool = False) -> Optional[Sender]:
        while True:
            try:
                return Sender(self.estate.cluster.dir, self.sensors, binding=token is not None, token=token,
                              token_was_granted=was_granted)
            except GroveError as error:
                self.estate.note(f"{self.name} with the token {token}: {error}")
                is_outdated = self.restores != self.estate.restores and not was_granted
                if is_outdated or not isinstance(error, Unavailable):
                    return None

    def offer(self, sender: Sender, message: Message) -> None:
        self.unanswered.append((message, sender.send(message.stamp, self.values(message))))

    def collect(self) -> None:
        offers, self.unanswered = self.unanswered, []
        for message, receipt in offers:
            if receipt.done:
                self.hear(message, {sensor: verdict.value for sensor, verdict in receipt.verdicts.items()})
            else:
                self.unanswered.append((message, receipt))

    def live(self, is_over: threading.Event) -> None:
        if not (newest := self.attach()):
            return
        self.next_stamps[newest] = self.first_stamp()
        while not is_over.wait(0.1) and not self.is_struck() and not newest.stopped:
            for sender, stamp in list(self.next_stamps.items()):
                sender.round_at()  # Makes it a live source.
                for message in self.measure(stamp):
                    self.offer(sender, message)
                    self.next_stamps[sender] = message.stamp + 1
                if sender.stopped:
                    sender.abandon()
                    del self.next_stamps[sender]
            self.collect()
        if is_over.is_set():
            newest.close(PATIENCE_S)
        while self.next_stamps and (is_over.is_set() or self.restores != self.estate.restores):
            self.next_stamps.popitem()[0].abandon()
        self.collect()


class Binding(Library):
    """Acknowledges each reading before it has a verdict, and restarts under its token."""

    def __init__(self, estate: Estate, record: Record, name: str) -> None:
        super().__init__(estate, record, name)
        self.tokens: list[int] = []
        self.cleared_at = 0  # The restores after which it has closed all of those.
        self.is_granted = False
        self.stamp = 0

    def close_revived_leases(self) -> None:
        for token in self.tokens:
            if sender := self.attach(token, was_granted=True):
                with suppress(TimeoutError):  # Another restore has come.
                    sender.close(PATIENCE_S)
        self.cleared_at, self.is_granted = self.restores, False

    def live(self, is_over: threading.Event) -> None:
        if self.cleared_at != self.restores:
            self.close_revived_leases()
        if not self.is_granted:
            self.tokens.append(random.randrange(1, 2**63))
            self.unanswered.clear()
        sender = self.attach(self.tokens[-1], self.is_granted)
        self.is_granted = sender is not None
        if not sender:
            return
        self.estate.note(f"{self.name} has attached with the token {sender.token}")
        stored, self.unanswered = self.unanswered, []
        for message, _ in stored:
            self.offer(sender, message)
        is_open = True
        while (is_open or self.unanswered) and not self.is_struck():
            first_open = sender.first_open_round or 0
            is_open = first_open < 2**62 and not is_over.is_set()
            for message in self.measure(max(self.stamp, first_open)) if is_open else []:
                message.is_acknowledged, self.stamp = True, message.stamp + 1
                self.offer(sender, message)
            time.sleep(0.1)
            if not self.is_struck():  # A crash loses the last verdicts.
                self.collect()
        if not self.is_struck():
            with suppress(TimeoutError):
                sender.close(30)
                self.is_granted = False
        sender.abandon()


SOURCE_BY_KIND = {"command": Command, "library": Library, "binding": Binding}
