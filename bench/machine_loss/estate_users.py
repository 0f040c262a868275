"""The devices, which fill the record with messages."""
import http.client
import json
import random
import socket
import threading
import time
from collections import deque
from contextlib import closing, suppress
from typing import Optional

from estate import SITES, Estate
from mqtt_peers import sized
from tellings import HOLD_ROUNDS, ROUND_MS, Message, Record, kind_of, values_of

NO_ANSWER = OSError, http.client.HTTPException
TIMEOUT_S = 3
BATCH = 100


def exchange(port: int, path: str, body: Optional[str] = None,
             timeout_s: float = TIMEOUT_S, token: str = "") -> tuple[int, str]:
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)) as connection:
        connection.request("GET" if body is None else "POST", path, body,
                           {"Authorization": f"Bearer {token}"} if token else {})
        answer = connection.getresponse()
        return answer.status, answer.read().decode()


class Device:
    """Keeps a backlog, and tries any host of its gateway until one gives a verdict."""

    def __init__(self, estate: Estate, record: Record, name: str) -> None:
        self.estate, self.name = estate, name
        self.site, self.kind = name[0], name.partition("-")[2]
        self.messages = record.messages[name] = list[Message]()
        self.backlog: deque[Message] = deque()
        self.next_stamp = int(estate.now()) + 1
        self.host = random.randrange(3)

    def run(self, is_over: threading.Event) -> None:
        while self.backlog or not is_over.is_set():
            if not self.backlog:
                time.sleep(random.uniform(0, 6) if self.kind in ("logger", "lateheld") else 0.25)
            if not is_over.is_set():
                self.measure()
            if batch := [self.backlog.popleft() for _ in range(min(BATCH, len(self.backlog)))]:
                self.publish(batch) if "mqtt" in self.kind else self.write(batch)

    def measure(self) -> None:
        now = int(self.estate.now())
        if self.kind == "untimed":
            self.next_stamp = now
        while self.next_stamp <= now:
            self.messages.append(Message(self.next_stamp, site="" if self.kind == "mover" else self.site))
            self.backlog.append(self.messages[-1])
            self.next_stamp += random.choice([1, 2, 5, 11, HOLD_ROUNDS + 9]) if "held" in self.kind else 1

    def unix_ms(self, message: Message) -> int:
        return int(self.estate.origin_s * 1000 + (message.stamp + 0.5) * ROUND_MS)

    def values(self, message: Message) -> list[int]:
        kind = kind_of(self.name)
        return values_of(message.stamp, kind.everyone) * kind.copies

    def line(self, message: Message) -> str:
        fields = ",".join(f"{bit}={value}i" for bit, value in enumerate(self.values(message)))
        return f"{self.name} {fields}" + ("" if self.kind == "untimed" else f" {self.unix_ms(message)}")

    def write(self, batch: list[Message]) -> None:
        """A mover cannot know which gateway has its round, so it gives each of them each message."""
        for site in SITES if self.kind == "mover" else self.site:
            status, text = self.insist(site, batch)
            for message in batch:
                message.is_acknowledged |= status == 204
                message.site = message.site or (site if status == 204 else "")
                message.is_in_doubt |= status == 400 and len(batch) > 1  # The rest of a batch is taken.
                message.answered_at, message.refusal = self.estate.now(), text[:200]

    def insist(self, site: str, batch: list[Message]) -> tuple[int, str]:
        body = "\n".join(map(self.line, batch))
        while True:
            with suppress(*NO_ANSWER):
                status, text = exchange(self.estate.hosts[site][self.host].port, "/write?precision=ms", body)
                assert status in (204, 400, 503), f"a write got {status}: {text}"
                if status != 503:
                    return status, text
            for message in batch:
                message.is_in_doubt = True
            self.host = random.choice([index for index, host in enumerate(self.estate.hosts[site])
                                       if host.name not in self.estate.shunned])
            time.sleep(0.2)

    def publish(self, batch: list[Message]) -> None:
        """No broker fails, so all that one has taken in time must count."""
        topic = f"devices/{self.name}".encode()
        with socket.create_connection(("127.0.0.1", self.estate.brokers[self.site].port)) as connection:
            connection.sendall(b"\x10" + sized(b"\0\4MQTT\4\2\0\0\0\0"))
            assert connection.recv(4, socket.MSG_WAITALL) == b"\x20\2\0\0"
            for message in batch:
                values = {str(bit): value for bit, value in enumerate(self.values(message))}
                payload = json.dumps({"ts": self.unix_ms(message), **values}).encode()
                connection.sendall(b"\x32" + sized(len(topic).to_bytes(2) + topic + b"\0\1" + payload))
                assert connection.recv(4, socket.MSG_WAITALL) == b"\x40\2\0\1"
                message.is_acknowledged, message.answered_at = True, self.estate.now()


class Controller:
    """A BACnet device, whose objects change together, and are sometimes out of service."""

    def __init__(self, estate: Estate, record: Record, name: str) -> None:
        self.estate, self.record, self.name = estate, record, name
        self.messages = record.messages[name] = list[Message]()

    def run(self, is_over: threading.Event) -> None:
        while not is_over.wait(random.choice([0.15, 0.3, 1, 4])):
            is_bad = not self.record.calm and random.random() < 0.1
            message = Message(int(self.estate.now()), refusal="out of service" if is_bad else "")
            self.messages.append(message)
            self.estate.set_objects(self.name, [
                {"value": value, "out_of_service": is_bad}
                for value in values_of(message.stamp, kind_of(self.name).everyone)])
            message.answered_at = self.estate.now()
