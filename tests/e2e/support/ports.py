"""Ports for servers that a test starts later, and perhaps again."""
import random
import socket
from collections import deque
from contextlib import suppress

# The kernel gives lower ones to outgoing connections at any moment, and `grove up` takes those below them.
PAIRS = range(61000, 65534, 2)
# Below those that `grove up` takes by itself, and between two that browsers refuse.
LAB_BLOCKS = range(5065, 6000, 5)

recent_pairs: "deque[socket.socket]" = deque()


def reserve(blocks: range, reuse_address: bool = False) -> tuple[int, socket.socket]:
    """The first port of a free block, and the socket that keeps other tests off it. They take turns by
    abstract sockets, since a port looks free whenever its server is down."""
    for port in random.SystemRandom().sample(blocks, len(blocks)):
        reservation = socket.socket(socket.AF_UNIX)
        with suppress(OSError):
            reservation.bind(f"\0grove-test-port-{port}")
            for probed in range(port, port + blocks.step):
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, reuse_address)
                    probe.bind(("", probed))
            return port, reservation
        reservation.close()
    raise OSError("no port is free")


def free_port() -> int:
    """The next one is free too, as a replica needs for its API."""
    port, reservation = reserve(PAIRS)
    recent_pairs.append(reservation)
    if len(recent_pairs) > 64:
        recent_pairs.popleft().close()
    return port
