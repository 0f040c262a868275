"""Dials a relay without blocking, from inside a lab's network namespace if it has one."""
import ctypes
import errno
import os
import socket
from concurrent.futures import Future
from threading import Thread

from .deployment import RelayAddress

_CLONE_NEWNET = 0x40000000


def _enter_namespace(name: str) -> None:
    with open(os.path.join("/run/netns", name), "rb") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), _CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"cannot enter the network namespace {name}")


def _start_connecting(address: RelayAddress) -> socket.socket:
    family, kind, _, _, target = socket.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)[0]
    if address.network_namespace:
        _enter_namespace(address.network_namespace)
    dialler = socket.socket(family, kind)
    dialler.setblocking(False)
    dialler.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if (code := dialler.connect_ex(target)) not in (0, errno.EINPROGRESS, errno.EWOULDBLOCK):
        dialler.close()
        raise OSError(code, os.strerror(code))
    return dialler


def dial(address: RelayAddress) -> "Future[socket.socket]":
    """On a thread of its own, since looking up a name blocks and a namespace sticks to its thread."""
    result: "Future[socket.socket]" = Future()

    def run() -> None:
        try:
            result.set_result(_start_connecting(address))
        except (OSError, UnicodeError) as error:
            result.set_exception(OSError(str(error)))

    Thread(target=run, name="grove-dial", daemon=True).start()
    return result
