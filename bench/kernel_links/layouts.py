"""Times two ways to make a campus's links, and measures what one link carries. Needs root.

Usage: layouts.py CAMPUS
"""
import ctypes
import json
import os
import socket
import subprocess
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

PREFIX = f"grove-trial-{os.getpid()}-"
CLONE_NEWNET = 0x40000000


def batch(tool: str, lines: list[str], namespace: str = "") -> None:
    subprocess.run([tool, *(["-netns", namespace] if namespace else []), "-batch", "-"],
                   input="\n".join(lines), text=True, check=True)


def address(wire: int, side: int) -> str:
    return socket.inet_ntoa((0xC6120000 + 2 * wire + side).to_bytes(4, "big"))


def make(wires: list[tuple[str, str, float]]) -> list[str]:
    """Each wire joins two namespaces at a rate in Mbit/s. Returns the namespaces."""
    ends: dict[str, list[tuple[int, int, float]]] = defaultdict(list)
    for wire, (a, b, mbps) in enumerate(wires):
        ends[PREFIX + a].append((wire, 0, mbps * 125_000))
        ends[PREFIX + b].append((wire, 1, mbps * 125_000))
    queues = "numtxqueues 1 numrxqueues 1"
    batch("ip", [f"netns add {name}" for name in ends] +
          [f"link add w{wire} netns {PREFIX}{a} {queues} type veth peer w{wire} netns {PREFIX}{b} {queues}"
           for wire, (a, b, _) in enumerate(wires)])

    def configure(name: str) -> None:
        batch("ip", [f"address add {address(wire, side)}/31 dev w{wire}\nlink set w{wire} up"
                     for wire, side, _ in ends[name]], name)
        batch("tc", [f"qdisc add dev w{wire} root tbf rate {rate:.0f}bps burst {max(3028, rate * 0.005):.0f} "
                     f"limit {max(45420, rate * 0.1):.0f}" for wire, _, rate in ends[name]], name)
    with ThreadPoolExecutor(os.cpu_count()) as pool:
        list(pool.map(configure, ends))
    return list(ends)


def remove(namespaces: list[str]) -> None:
    batch("ip", [f"netns delete {name}" for name in namespaces])


def socket_in(namespace: str) -> socket.socket:
    def enter_and_open() -> socket.socket:
        with open(f"/run/netns/{namespace}") as file:
            assert ctypes.CDLL(None).setns(file.fileno(), CLONE_NEWNET) == 0
        return socket.socket()
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(enter_and_open).result()


def goodput_share(mbps: float) -> float:
    """Of the link's rate, over the last nine tenths of a transfer that takes about five seconds."""
    namespaces = make([("dial", "listen", mbps)])
    size = int(mbps * 125_000 * 5)
    with socket_in(namespaces[0]) as sender, socket_in(namespaces[1]) as listener:
        listener.bind((address(0, 1), 1))
        listener.listen()
        sender.connect((address(0, 1), 1))
        threading.Thread(target=sender.sendall, args=[bytes(size)]).start()
        receiver, received = listener.accept()[0], 0
        while received < size // 10:
            received += len(receiver.recv(1 << 20))
        start, first = time.monotonic(), received
        while received < size:
            received += len(receiver.recv(1 << 20))
        share = (size - first) / (time.monotonic() - start) / (mbps * 125_000)
    remove(namespaces)
    return share


def main() -> None:
    with open(sys.argv[1]) as file:
        campus = json.load(file)
    wires = [(link["a"], link["b"], link["mbps"]) for link in campus["links"]]
    wires += [(segment["name"], segment["relays"][0], segment["mbps"]) for segment in campus["segments"]]
    for title, layout in (("two namespaces", [("dial", "listen", mbps) for _, _, mbps in wires]),
                          ("a namespace for each node and segment", wires)):
        start = time.monotonic()
        namespaces = make(layout)
        print(f"{title}: {len(namespaces)} namespaces, {len(wires)} wires, {time.monotonic() - start:.1f} s")
        remove(namespaces)
    for mbps in (0.1, 1, 10, 100, 1000):
        print(f"{mbps} Mbit/s: TCP carries {goodput_share(mbps):.1%}")


if __name__ == "__main__":
    main()
