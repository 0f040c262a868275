"""Stands in for audit-sources: untidy devices that reach gateways by line protocol and by MQTT."""
import heapq
import itertools
import random
import threading
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Callable, Iterator, Optional

from acknowledgments import Message, Transcript
from campus_model import Json
from door_record import DoorRecord
from gateway_pair import GatewayPair, Writer
from lab_commands import Lab, Spawn
from run_file import RUN, SAVED, SKIPPED
from source_process import Progress

LAST_ROUNDS = 30  # The end is set this far ahead, past every reading without a time.
CLOCKLESS_GAP_ROUNDS = 4
ECHO_SALT = 1 << 20  # A second reading for a filled round has another value.
Post = Callable[[Message, int], bool]  # Sends a message with the values of a salt, or fails for now.


def equip(campus: Json) -> None:
    """Gives each segment its devices. The first building's rounds can be full, and the others' never are."""
    tidy = campus["segments"][0]["tags"]["building"]
    for segment in campus["segments"]:
        devices = {"http": 12, "mqtt": 12, "slow-http": 2, "slow-mqtt": 2}
        if segment["tags"]["building"] != tidy:
            devices |= {"dead": 1, "fitful-http": 2, "fitful-mqtt": 2, "clockless": 1, "spare": 1}
        segment["sensors"] = [
            {"name": f"{segment['name']}-{device}", "count": count,
             "metric": "humidity" if device.endswith("mqtt") else "temperature",
             **{"clockless": {"x-steady": True}, "spare": {"x-comes-and-goes": True}}.get(device, {})}
            for device, count in devices.items()]


class Devices:
    def __init__(self, lab: Lab, record: Path, lateness_s: float, spawn: Spawn, cleanup: ExitStack) -> None:
        self.campus = lab.campus
        self.folder = record
        self.spawn = spawn
        self.clock = lab.await_leader()["campus"]
        self.record = DoorRecord(lab.campus)
        self.transcript = Transcript(lateness_s * lab.campus.rounds_per_s)
        self.saved: dict[int, dict[int, float]] = defaultdict(dict)  # When, by sensor and round.
        self.devices: list[dict[str, list[int]]] = [defaultdict(list) for _ in lab.campus.segments]
        for index, sensor in enumerate(lab.campus.sensors):
            self.devices[sensor.segment][sensor.name.rpartition(".")[0]].append(index)
        self.pairs = [GatewayPair(lab, segments, lateness_s, self.gateway_arguments, self.now, self.hear,
                                  spawn, cleanup)
                      for segments in lab.campus.buildings().values()]
        self.spare_is_taken: dict[int, bool] = {}  # At its last answer, by segment.
        self.threads: list[threading.Thread] = []
        self.closing = threading.Event()
        self.first = 0
        self.last_end: Optional[int] = None

    def gateway_arguments(self, names: list[str]) -> list[object]:
        return [*names]

    def now(self) -> float:
        return float((time.time_ns() // 1000 - self.clock["origin_unix_us"]) / self.clock["round_us"])

    def hear(self, number: int, sensor: str, verdict: str) -> None:
        if verdict == "saved":
            index = self.campus.sensor_ids[sensor]
            self.saved[index].setdefault(number, self.now())
            self.record.note_saved(index, number)

    def delay(self, device: str, number: int, dice: random.Random) -> Optional[float]:
        """From the round's start to its sending, if it is sent."""
        lateness = self.transcript.lateness
        if "-fitful-" in device:
            is_asleep = (number + 37 * len(device)) // 50 % 3 == 0
            return None if is_asleep else dice.choices([0, 1.5, 3 * lateness / 2], [10, 9, 1])[0]
        return dice.uniform(0, lateness / 4) if "-slow-" in device else 0

    def feed(self, segments: list[int], doors: tuple[str, ...], post: Post,
             between: Callable[[], None] = lambda: None) -> None:
        """Sends in the order in which messages fall due, and so keeps a backlog in that order."""
        dice = random.Random(str((segments, doors)))
        queue: list[tuple[float, int, Message, int]] = []
        order = itertools.count()
        number = self.first
        while not self.closing.wait(0.01) and (queue or number != self.last_end):
            while number <= self.now() and number != self.last_end:
                for segment in segments:
                    for device, sensors in self.devices[segment].items():
                        if device.endswith(doors) and (delay := self.delay(device, number, dice)) is not None:
                            message = Message(segment, device, sensors, number)
                            heapq.heappush(queue, (number + delay, next(order), message, segment))
                            if dice.random() < 0.02:
                                heapq.heappush(queue, (number + delay + 3, next(order), message, ECHO_SALT))
                number += 1
            now = self.now()
            while queue and queue[0][0] <= now and not self.closing.is_set():
                _, _, message, salt = queue[0]
                if (salt != ECHO_SALT or message.acknowledged) and not post(message, salt):
                    break
                heapq.heappop(queue)
            between()

    def readings(self, message: Message, salt: int) -> Iterator[tuple[str, str]]:
        return ((self.campus.sensors[one].name, self.record.value(salt, one, message.round))
                for one in message.sensors)

    def time_us(self, message: Message) -> int:
        return int(self.clock["origin_unix_us"] + message.round * self.clock["round_us"])

    def feed_http(self, pair: GatewayPair, segment: int) -> None:
        writer = Writer(pair)

        def post(message: Message, salt: int) -> bool:
            sent = self.now()
            status = writer.write("".join(f"air,sensor={name} value={value} {self.time_us(message)}\n"
                                          for name, value in self.readings(message, salt)))
            if salt != ECHO_SALT:
                if not message.sent:
                    self.transcript.messages.append(message)
                message.sent = sent
                message.unanswered += status is None
                if status in (204, 400):
                    (message.acknowledged if status == 204 else message.refused).append(self.now())
                    if message.device.endswith("spare"):
                        self.spare_is_taken[segment] = status == 204
            return status in (204, 400)
        self.feed([segment], ("http", "spare"), post)

    def feed_mqtt(self, pair: GatewayPair) -> None:
        tap = pair.tap
        clockless = [(segment, device, sensors) for segment in pair.segments
                     for device, sensors in self.devices[segment].items() if device.endswith("clockless")]
        awaited, passed_at = 0, 0.0

        def publish(message: Message, payload: str) -> bool:
            topic = f"grove/{self.campus.segments[message.segment]['name']}/{message.device}"
            tap.messages.append(message)
            message.sent = self.now()
            return pair.broker.publish(len(tap.messages) - 1, topic, payload.encode())

        def post(message: Message, salt: int) -> bool:
            fields = "".join(f'"{name.rpartition(".")[2]}": {value}, '
                             for name, value in self.readings(message, salt))
            if salt == ECHO_SALT:
                message = Message(message.segment, message.device, message.sensors, message.round)
            is_sent = publish(message, f'{{{fields}"ts": {self.time_us(message)}}}')
            if is_sent and salt != ECHO_SALT:
                self.transcript.messages.append(message)
            return is_sent

        def post_clockless() -> None:
            """Only some rounds after the last has left the broker's queue, so that no two share a round."""
            nonlocal awaited, passed_at
            if tap.answered_below <= awaited:
                passed_at = self.now()
            elif self.now() > passed_at + CLOCKLESS_GAP_ROUNDS and self.last_end is None:
                for segment, device, sensors in clockless:
                    message = Message(segment, device, sensors, int(self.now()))
                    self.transcript.messages.append(message)
                    publish(message, f'{{"0": {self.record.value(segment, sensors[0], 0)}}}')
                awaited, passed_at = len(tap.messages), self.now()
        self.feed(pair.segments, ("mqtt",), post, post_clockless)

    def waits_s(self, first: float, last: float, are_late: bool) -> list[float]:
        """From a round's end or a reading's sending, whichever is later, to its `saved`, for this span."""
        recent = itertools.takewhile(lambda one: one.sent > first - self.transcript.lateness,
                                     reversed(self.transcript.messages[:]))
        return [(self.saved[one.sensors[0]].get(one.round, self.now()) - max(one.round + 1, one.sent))
                / self.campus.rounds_per_s for one in recent
                if first <= one.sent < last and one.acknowledged and self.transcript.is_in_time(one)
                and (one.sent >= one.round + 1) == are_late
                and one.round + self.transcript.lateness / 2 > first and not one.device.endswith("clockless")]

    def begin(self, first: int) -> None:
        self.first = first
        for pair in self.pairs:
            self.threads.append(self.spawn(self.feed_mqtt, pair))
            self.threads += [self.spawn(self.feed_http, pair, segment) for segment in pair.segments]

    def end(self) -> int:
        self.last_end = int(self.now()) + LAST_ROUNDS
        return self.last_end

    def strike(self, verb: str, segment: int) -> bool:
        return False

    def progress(self) -> Progress:
        done = [int(not thread.is_alive()) for thread in self.threads]
        due = min(int(self.now()), self.last_end or 1 << 62)
        return Progress(due, list(self.record.saved_end), [], [1], done)

    def close(self) -> None:
        if self.closing.is_set():
            return
        self.closing.set()
        for thread in self.threads:
            thread.join()
        self.write_record()

    def write_record(self) -> None:
        end = self.last_end or int(self.now())
        for segment in range(len(self.devices)):
            self.record.begin_life(segment, self.first).end = end
        self.record.write(self.folder)
        (self.folder / "runs.bin").write_bytes(b"".join(self.runs(end)))
        self.transcript.write(self.folder)
        self.complete_snapshots()

    def runs(self, end: int) -> Iterator[bytes]:
        for index, sensor in enumerate(self.campus.sensors):
            for is_saved, run in itertools.groupby(range(self.first, end), self.saved[index].__contains__):
                rounds = list(run)
                outcome = SAVED if is_saved else SKIPPED
                yield RUN.pack(sensor.segment, index, rounds[0], rounds[-1] + 1, outcome)

    def complete_snapshots(self) -> None:
        path = self.folder / "snapshots.txt"
        lines = [[*map(int, line.split())] for line in path.read_text().splitlines()] if path.exists() else []
        path.write_text("".join(" ".join(map(str, line + self.unlisted(line))) + "\n" for line in lines))

    def unlisted(self, snapshot: list[int]) -> list[int]:
        """A removed sensor is not listed as missing, even while its gateway still delivers its readings."""
        number, sums_end = snapshot[0], 1 + 3 * len(self.campus.series)
        spares = {index for index, sensor in enumerate(self.campus.sensors) if sensor.comes_and_goes}
        spares -= set(snapshot[sums_end:])
        absent = [one for one in spares if number not in self.saved[one]]
        if sum(snapshot[1:sums_end:3]) + len(snapshot[sums_end:]) + len(absent) < len(self.campus.sensors):
            absent += [one for one in spares - set(absent) if "edit" in self.transcript.events_between(
                number, self.saved[one][number], self.campus.sensors[one].segment)][:1]
        return absent
