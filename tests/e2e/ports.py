"""Ports for servers that a test starts later, and perhaps again."""
import random
import socket
from collections import deque
from contextlib import suppress

# The kernel gives lower ones to outgoing connections at any moment, and `grove up` takes those below them.
PAIRS = range(61000, 65534, 2)

# Test processes take turns by abstract sockets, since a port looks free until its server listens.
reservations: "deque[socket.socket]" = deque()


def free_port() -> int:
    """The next one is free too, as a replica needs for its API."""
    for port in random.SystemRandom().sample(PAIRS, len(PAIRS)):
        reservation = socket.socket(socket.AF_UNIX)
        with suppress(OSError):
            reservation.bind(f"\0grove-test-port-{port}")
            for probed in port, port + 1:
                with socket.socket() as probe:
                    probe.bind(("", probed))
            reservations.append(reservation)
            if len(reservations) > 64:
                reservations.popleft().close()
            return port
        reservation.close()
    raise OSError("no port is free")
