"""The devices and the reader, which fill the record."""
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
from harness import Json
from mqtt_peers import sized
from tellings import HOLD_ROUNDS, ROUND_MS, Message, Record, Row, values_of

NO_ANSWER = OSError, http.client.HTTPException
TIMEOUT_S = 3
BATCH = 100


def exchange(port: int, path: str, body: Optional[str] = None,
             timeout_s: float = TIMEOUT_S) -> tuple[int, str]:
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)) as connection:
        connection.request("GET" if body is None else "POST", path, body)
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
            self.messages.append(Message(self.next_stamp))
            self.backlog.append(self.messages[-1])
            self.next_stamp += random.choice([1, 2, 5, 11, HOLD_ROUNDS + 9]) if "held" in self.kind else 1

    def unix_ms(self, message: Message) -> int:
        return int(self.estate.origin_s * 1000 + (message.stamp + 0.5) * ROUND_MS)

    def line(self, message: Message) -> str:
        fields = ",".join(f"{bit}={value}i" for bit, value in enumerate(values_of(message.stamp)))
        return f"{self.name} {fields}" + ("" if self.kind == "untimed" else f" {self.unix_ms(message)}")

    def write(self, batch: list[Message]) -> None:
        """A mover cannot know which gateway has its round, so it gives each of them each message."""
        for site in SITES if self.kind == "mover" else self.site:
            status, text = self.insist(site, batch)
            for message in batch:
                message.is_acknowledged |= status == 204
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
            self.host = random.randrange(3)
            time.sleep(0.2)

    def publish(self, batch: list[Message]) -> None:
        """No broker fails, so all that one has taken in time must count."""
        topic = f"devices/{self.name}".encode()
        with socket.create_connection(("127.0.0.1", self.estate.brokers[self.site].port)) as connection:
            connection.sendall(b"\x10" + sized(b"\0\4MQTT\4\2\0\0\0\0"))
            assert connection.recv(4, socket.MSG_WAITALL) == b"\x20\2\0\0"
            for message in batch:
                values = {str(bit): value for bit, value in enumerate(values_of(message.stamp))}
                payload = json.dumps({"ts": self.unix_ms(message), **values}).encode()
                connection.sendall(b"\x32" + sized(len(topic).to_bytes(2) + topic + b"\0\1" + payload))
                assert connection.recv(4, socket.MSG_WAITALL) == b"\x40\2\0\1"
                message.is_acknowledged, message.answered_at = True, self.estate.now()


def rows_of(page: Json) -> list[Row]:
    return [Row(row["round"], row["group"]["device"], row["group"]["shade"], row["count"], int(row["sum"]),
                int(row["sum_squares"]), (int(row["min"] or 0), int(row["max"] or 0)))
            for row in page["results"] if row["count"]]


class Reader:
    def __init__(self, estate: Estate, record: Record) -> None:
        self.estate, self.record = estate, record
        self.ports = [int(url.rpartition(":")[2]) for url in estate.cluster.api_urls()]
        self.read_below = 0

    @staticmethod
    def page(port: int, query: str, timeout_s: float = TIMEOUT_S) -> Json:
        with suppress(*NO_ANSWER):
            status, text = exchange(port, f"/v1/results?{query}", timeout_s=timeout_s)
            assert status in (200, 503), f"a query got {status}: {text}"
            return json.loads(text) if status == 200 else None

    def run(self, is_over: threading.Event) -> None:
        """Reads each final round once, from any replica. Only a restore may take finality back."""
        known: dict[int, int] = {}
        while not is_over.wait(0.1):
            restores, port = self.estate.restores, random.choice(self.ports)
            if not (page := self.page(port, f"status=final&from={self.read_below}")):
                continue
            if restores == self.estate.restores and restores % 2 == 0:
                if page["final_below"] < known.get(restores, 0):
                    self.record.troubles.append(f"stale-answer: in round {self.estate.now():.0f}")
                known[restores] = page["final_below"]
            end = min(page["next_from"] or page["final_below"], page["final_below"])
            if end > self.read_below:
                self.record.pages.append((range(self.read_below, end), rows_of(page)))
                self.read_below = end
            self.read_open_rounds(port)

    def read_open_rounds(self, port: int) -> None:
        first = int(random.uniform(self.read_below, self.estate.now()))
        if page := self.page(port, f"complete=true&from={first}&to={first + 5}"):
            self.record.complete.update(rows_of(page))

    def final_below(self, replica: int) -> int:
        """Or -1, if it gives no answer."""
        return int((self.page(self.ports[replica], "from=0&to=1") or {"final_below": -1})["final_below"])

    def read_all(self, port: int, query: str = "status=final") -> list[Row]:
        rows: list[Row] = []
        first: Optional[int] = 0
        while first is not None:
            if page := self.page(port, f"{query}&from={first}&to={self.read_below}", 60):
                rows += rows_of(page)
                first = page["next_from"]
        return rows
