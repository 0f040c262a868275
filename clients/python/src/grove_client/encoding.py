"""The numbers, texts and lists that frames and the numbered campus are made of."""
from typing import Callable, TypeVar

from .errors import Malformed

Item = TypeVar("Item")


class Truncated(Malformed):
    """The bytes end inside a value."""


def encode_numbers(*numbers: int) -> bytes:
    """Unsigned LEB128."""
    encoded = bytearray()
    for number in numbers:
        while number > 0x7F:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


class Cursor:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.position = 0

    def number(self) -> int:
        number = 0
        for shift in range(0, 64, 7):
            if self.position == len(self.data):
                raise Truncated("the data ends inside a number")
            byte = self.data[self.position]
            self.position += 1
            number |= (byte & 0x7F) << shift
            if byte < 0x80:
                return number
        raise Malformed("a number has more than 64 bits")

    def take(self, length: int) -> bytes:
        if self.position + length > len(self.data):
            raise Truncated("the data ends inside a text or a frame")
        self.position += length
        return self.data[self.position - length:self.position]

    def text(self) -> str:
        return self.take(self.number()).decode()

    def rounds(self) -> range:
        first = self.number()
        return range(first, first + self.number())

    def list_of(self, read_item: Callable[[], Item]) -> list[Item]:
        return [read_item() for _ in range(self.number())]
