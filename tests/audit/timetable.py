"""What each device of the `gateways` run sends, and when."""
import heapq
import itertools
import random
import threading
import time
from collections import defaultdict
from typing import Callable, Iterator, Optional

from acknowledgments import Message
from campus_model import Campus, Json
from door_record import DoorRecord

ECHO_SALT = 1 << 20  # A second reading for a filled round has another value.
Post = Callable[[Message, int], bool]  # Sends a message with the values of a salt, or fails for now.


class Timetable:
    def __init__(self, campus: Campus, clock: Json, lateness: float) -> None:
        self.campus = campus
        self.clock = clock
        self.lateness = lateness  # In rounds.
        self.record = DoorRecord(campus)
        self.devices: list[dict[str, list[int]]] = [defaultdict(list) for _ in campus.segments]
        for index, sensor in enumerate(campus.sensors):
            self.devices[sensor.segment][sensor.name.rpartition(".")[0]].append(index)
        self.closing = threading.Event()
        self.first = 0
        self.last_end: Optional[int] = None

    def now(self) -> float:
        return float((time.time_ns() // 1000 - self.clock["origin_unix_us"]) / self.clock["round_us"])

    def delay(self, device: str, number: int, dice: random.Random) -> Optional[float]:
        """From the round's start to its sending, if it is sent."""
        lateness = self.lateness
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
