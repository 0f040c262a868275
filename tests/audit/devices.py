"""Stands in for audit-sources: untidy devices that reach gateways by line protocol and by MQTT."""
import itertools
import json
import sys
import threading
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Iterator

from acknowledgments import Message, Transcript
from campus_model import Json, demand
from gateway_pair import GatewayPair
from lab_commands import Lab, Process, Spawn, launch, whole_lines
from run_file import RUN, SAVED, SKIPPED
from source_process import Progress
from timetable import ECHO_SALT, Timetable

LAST_ROUNDS = 30  # The end is set this far ahead, past every reading without a time.
CLOCKLESS_GAP_ROUNDS = 4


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


class Devices(Timetable):
    def __init__(self, lab: Lab, record: Path, lateness_s: float, spawn: Spawn, cleanup: ExitStack) -> None:
        super().__init__(lab.campus, lab.await_leader()["campus"], lateness_s * lab.campus.rounds_per_s)
        self.folder = record
        self.spawn = spawn
        self.cleanup = cleanup
        self.transcript = Transcript(self.lateness)
        self.saved: dict[int, dict[int, float]] = defaultdict(dict)  # When, by sensor and round.
        self.pairs = [GatewayPair(lab, segments, lateness_s, self.gateway_arguments, self.now, self.hear,
                                  spawn, cleanup)
                      for segments in lab.campus.buildings().values()]
        self.spare_is_taken: dict[int, bool] = {}  # At its last answer, by segment.
        self.threads: list[threading.Thread] = []
        self.writers: list[Process] = []

    def gateway_arguments(self, names: list[str]) -> list[object]:
        return [*names]

    def hear(self, number: int, sensor: str, verdict: str) -> None:
        if verdict == "saved":
            index = self.campus.sensor_ids[sensor]
            self.saved[index].setdefault(number, self.now())
            self.record.note_saved(index, number)

    def start_writers(self, pair: GatewayPair, segment: int) -> None:
        writers = launch(self.cleanup, pair.folder / "writers.log", sys.executable,
                         Path(__file__).with_name("http_devices.py"))
        print(json.dumps([str(self.campus.path), self.clock, self.lateness, self.first, segment, pair.ports]),
              file=writers.stdin)
        self.writers.append(writers)
        self.threads.append(self.spawn(self.note_writes, writers, segment))

    def note_writes(self, writers: Process, segment: int) -> None:
        messages: dict[tuple[str, int], Message] = {}
        for device, number, sent, status, answered in map(json.loads, whole_lines(writers)):
            message = messages.get((device, number))
            if not message:
                message = Message(segment, device, self.devices[segment][device], number, sent)
                messages[device, number] = message
                self.transcript.messages.append(message)
            message.sent = sent
            message.unanswered += status is None
            if status in (204, 400):
                (message.acknowledged if status == 204 else message.refused).append(answered)
                if device.endswith("spare"):
                    self.spare_is_taken[segment] = status == 204
        demand(writers.wait() == 0, f"the writers of segment {segment} failed: see writers.log")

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
            for segment in pair.segments:
                self.start_writers(pair, segment)

    def end(self) -> int:
        self.last_end = int(self.now()) + LAST_ROUNDS
        for writers in [one for one in self.writers if one.poll() is None]:
            print(self.last_end, file=writers.stdin)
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
        for writers in self.writers:
            assert writers.stdin
            writers.stdin.close()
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
