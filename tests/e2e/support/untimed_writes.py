"""Writes without a timestamp, whose answers a test can leave unread."""
import select
import socket
from contextlib import ExitStack

from gateway_harness import HTTP, Gateway
from harness import Cluster
from mqtt_steps import values
from site_steps import pause, put

LINE = "x value=21"
SENSORS = {"s": ["x", "y", "z", "witness"]}


def serve(cleanup: ExitStack, site: Cluster) -> Gateway:
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
    put(gateway, witness=1)
    return gateway


def port_of(gateway: Gateway) -> int:
    return int(gateway.url().rsplit(":", 1)[1])


def ask(gateway: Gateway, *bodies: str) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", port_of(gateway)))
    head = "POST /write HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {}\r\n\r\n"
    connection.sendall("".join(head.format(len(body)) + body for body in bodies).encode())
    return connection


def await_answer(connection: socket.socket, unread_s: float = 0.6) -> socket.socket:
    assert select.select([connection], [], [], 30)[0]
    pause(unread_s)
    return connection


def counted(site: Cluster, gateway: Gateway) -> dict[str, list[float]]:
    gateway.hand_over()
    return {sensor: found for sensor in "xyz" if (found := values(site, sensor))}
