"""A Sparkplug B edge node whose every birth deals its aliases anew."""
import random
from typing import Optional

from readers import leb128

UINT64 = 8
BIRTH_ROUNDS = 20


def number_field(tag: int, number: int) -> bytes:
    return leb128(tag << 3) + leb128(number)


def bytes_field(tag: int, content: bytes) -> bytes:
    return leb128(tag << 3 | 2) + leb128(len(content)) + content


def named_metric(name: str, value: int) -> bytes:
    return bytes_field(1, name.encode()) + number_field(4, UINT64) + number_field(11, value)


class SparkplugNode:
    def __init__(self, device: str) -> None:
        self.group, self.name = device.split(".")
        self.dice = random.Random(device)
        self.born: Optional[int] = None  # The round, while it lives.
        self.session = self.sequence = 0
        self.aliases: list[int] = []

    def topic(self, kind: str) -> str:
        return f"spBv1.0/{self.group}/{kind}/{self.name}"

    def report(self, number: int, unix_ms: int, values: list[int]) -> tuple[str, bytes]:
        is_birth = self.born is None or number >= self.born + BIRTH_ROUNDS
        self.sequence = 0 if is_birth else (self.sequence + 1) % 256
        if is_birth:
            self.born, self.aliases = number, self.dice.sample(range(1, len(values) + 1), len(values))
        metrics = [(named_metric(str(index), value) if is_birth else number_field(11, value))
                   + number_field(2, self.aliases[index]) for index, value in enumerate(values)]
        if is_birth:
            metrics.append(named_metric("bdSeq", self.session))
        return self.topic("NBIRTH" if is_birth else "NDATA"), number_field(1, unix_ms) + b"".join(
            bytes_field(2, metric) for metric in metrics) + number_field(3, self.sequence)

    def die(self) -> tuple[str, bytes]:
        death = bytes_field(2, named_metric("bdSeq", self.session))
        self.born, self.session = None, (self.session + 1) % 256
        return self.topic("NDEATH"), death
