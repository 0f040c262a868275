"""A journal's hosts and keeper as processes of tests/journal_host, with links that can be cut."""
import os
import random
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress
from itertools import permutations
from pathlib import Path
from queue import Queue
from typing import Callable, NamedTuple, Optional

from harness import ROOT, wait_until
from journal_witness import Record, Witness
from ports import free_port

PROGRAM = ROOT / "build" / "journal_host"
PATIENCE_S = 90


class Load(NamedTuple):
    sizes: tuple[int, ...] = (20, 100, 5_000, 60_000)
    writers: int = 16  # Each waits for its answer.
    gap_s: float = 0.01


def in_background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Process:
    def __init__(self, *arguments: object):
        self.popen = subprocess.Popen([PROGRAM, *map(str, arguments)], stdin=subprocess.PIPE,
                                      stdout=subprocess.PIPE, text=True)
        assert self.popen.stdin and self.popen.stdout
        self.orders, self.lines = self.popen.stdin, self.popen.stdout
        self.may_fail = False

    def tell(self, line: str) -> None:
        with suppress(BrokenPipeError):
            os.write(self.orders.fileno(), f"{line}\n".encode())

    def is_running(self) -> bool:
        return self.popen.poll() is None

    def kill(self) -> None:
        self.popen.kill()
        status = self.popen.wait()
        assert status in (0, -signal.SIGKILL) or (status == 1 and self.may_fail), f"exit status {status}"


class Keeper(Process):
    def __init__(self) -> None:
        super().__init__("keeper")
        self.lock = threading.Lock()
        self.out_of_reach: set[str] = set()

    def ask(self, line: str) -> str:
        with self.lock:
            self.tell(line)
            return str(self.lines.readline().strip())


class Host(Process):
    """One run of a host. It gets writes whenever it claims to serve, rightly or not."""

    def __init__(self, site: "Site", name: str):
        others = [word for (source, other), link in site.links.items() if source == name
                  for word in (other, link.port)]
        super().__init__("host", site.folder / "keys", site.folder / name, name, site.ports[name], *others)
        self.site, self.name = site, name
        self.role = "waiting"
        self.history = 0
        self.members: list[str] = []
        self.idle_writers = threading.Semaphore(site.load.writers)
        self.records: "Queue[Optional[Record]]" = Queue()
        in_background(self.listen)
        in_background(self.write)

    def has_role(self, role: str) -> bool:
        return self.role == role and self.is_running()

    def read(self) -> list[Record]:
        self.tell("read")
        return list(iter(lambda: self.records.get(timeout=PATIENCE_S), None))

    def listen(self) -> None:
        for kind, *words in map(str.split, self.lines):
            if kind == "ask" and self.name not in self.site.keeper.out_of_reach:
                self.tell(f"answer {self.site.keeper.ask(words[0])}")
            elif kind == "state":
                self.role, self.history, self.members = words[0], int(words[1]), words[2:]
            elif kind == "acknowledged":
                self.site.witness.acknowledge(*map(int, words))
                self.idle_writers.release()
            elif kind == "unsure":
                self.idle_writers.release()
            elif kind in ("record", "end"):
                self.records.put(Record(*map(int, words)) if words else None)

    def write(self) -> None:
        while self.is_running():
            if self.role != "serving":
                time.sleep(0.01)
            elif self.idle_writers.acquire(timeout=0.1):
                size = random.choice(self.site.load.sizes)
                self.tell(f"write {self.site.witness.send(size)} {size}")
                time.sleep(self.site.load.gap_s)


class Link:
    """A proxy. While it is cut it passes nothing, not even the end of a connection."""

    def __init__(self, to_port: int):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.works = threading.Event()
        self.works.set()
        in_background(self.accept, to_port)

    def close(self) -> None:
        self.works.set()
        self.listener.shutdown(socket.SHUT_RDWR)

    def accept(self, to_port: int) -> None:
        with self.listener, suppress(OSError):
            while True:
                in_background(self.connect, self.listener.accept()[0], to_port)

    def connect(self, near: socket.socket, to_port: int) -> None:
        self.works.wait()
        with near, suppress(OSError), socket.create_connection(("127.0.0.1", to_port)) as far:
            in_background(self.forward, far, near)
            self.forward(near, far)

    def forward(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                self.works.wait()
                sink.sendall(data)
        self.works.wait()
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Site:
    def __init__(self, folder: Path, names: str, load: Load = Load()):
        """Each letter of `names` is a host."""
        subprocess.run([PROGRAM, "keys", folder / "keys", *names], check=True)
        self.folder, self.names, self.load = folder, names, load
        self.witness = Witness()
        self.keeper = Keeper()
        self.ports = {name: free_port() for name in names}
        self.links = {(source, to): Link(self.ports[to]) for source, to in permutations(names, 2)}
        self.hosts = {name: Host(self, name) for name in names}

    def __enter__(self) -> "Site":
        return self

    def __exit__(self, *_: object) -> None:
        processes = [*self.hosts.values(), self.keeper]
        for process in processes:
            process.popen.kill()
        for link in self.links.values():
            link.close()
        for process in processes:
            process.kill()

    def restart(self, name: str) -> None:
        self.hosts[name].kill()
        self.hosts[name] = Host(self, name)

    def cut(self, name: str, others: str) -> None:
        for other in set(others) - {name}:
            self.links[name, other].works.clear()
            self.links[other, name].works.clear()

    def heal(self) -> None:
        self.keeper.out_of_reach.clear()
        for link in self.links.values():
            link.works.set()
        for name, host in self.hosts.items():
            host.popen.send_signal(signal.SIGCONT)
            if not host.is_running():
                self.restart(name)

    def await_intake(self) -> None:
        since = time.monotonic()
        wait_until(lambda: self.witness.has_intake_since(since), "intake", PATIENCE_S)

    def await_members(self) -> list[Host]:
        """The primary and its backup, once there are as many copies as there should be."""
        def whole_roster() -> list[Host]:
            for primary in self.hosts.values():
                members = primary.members
                backups = [self.hosts[name] for name in members if name != primary.name]
                if (primary.has_role("serving") and len(members) == min(2, len(self.names))
                        and all(one.has_role("standing-by") and one.members == members for one in backups)):
                    return [primary, *backups]
            return []

        self.await_intake()
        return list(wait_until(whole_roster, "a whole roster", PATIENCE_S))

    def check_copies(self) -> None:
        read_at = time.monotonic()
        # A backup hears of a commit with the next record, which this waits for.
        self.await_members()
        for member in self.await_members():
            self.witness.judge(member.read(), read_at)
