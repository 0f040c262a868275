"""A gateway's hosts under load, a record of what its writers were told, and the ways to lose a host."""
import http.client
import random
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Callable, ContextManager, Iterator

from gateway_harness import Gateway, final_below, free_port, now_ms
from harness import Cluster, wait_until
from site_steps import campus_of, pause

ROUND_MS = 50
WRITERS = [[f"w{writer}-{index}" for index in range(10)] for writer in range(4)]
CAMPUS = campus_of({"s": [sensor for sensors in WRITERS for sensor in sensors]}, ROUND_MS)
Readings = dict[tuple[str, int], int]  # By sensor and round.


class LoadedGateway:
    def __init__(self, cleanup: ExitStack, site: Cluster, host_count: int) -> None:
        self.site = site
        self.origin_ms = site.status()["campus"]["origin_unix_us"] // 1000 + 1
        self.ports = [free_port() for _ in range(host_count)]
        self.spools = {}
        for port in self.ports:
            spool = site.dir.with_name(f"spool-{port}")
            self.spools[Gateway(cleanup, site, "--influx", port, "--spool", spool, "--verdicts", "none",
                                name=f"host-{port}", segment="s")] = spool
        self.sent: Readings = {}
        self.acknowledged: Readings = {}
        self.success_times: list[float] = []
        self.is_over = threading.Event()
        self.writers = [threading.Thread(target=self.write, args=[sensors]) for sensors in WRITERS]
        self.await_members()
        for writer in self.writers:
            writer.start()
        cleanup.callback(self.stop_writers)

    def post(self, lines: str) -> int:
        connection = http.client.HTTPConnection("127.0.0.1", random.choice(self.ports), timeout=0.5)
        try:
            connection.request("POST", "/write?precision=ms", lines)
            return connection.getresponse().status
        except (OSError, http.client.HTTPException):
            return 503
        finally:
            connection.close()

    def write(self, sensors: list[str]) -> None:
        """Each try goes to any host."""
        while not self.is_over.wait(1.1 * ROUND_MS / 1000):
            number = (now_ms() - self.origin_ms) // ROUND_MS
            readings = {(sensor, number): random.randrange(100) for sensor in sensors}
            lines = "\n".join(f"{sensor} value={value} {self.origin_ms + number * ROUND_MS}"
                              for (sensor, _), value in readings.items())
            self.sent.update(readings)
            while (status := self.post(lines)) == 503 and not self.is_over.wait(0.02):
                pass
            if status == 204:
                self.acknowledged.update(readings)
                self.success_times.append(time.monotonic())

    def stop_writers(self) -> None:
        self.is_over.set()
        for writer in self.writers:
            writer.join()

    def await_intake(self) -> None:
        enough = len(self.success_times) + 5 * len(WRITERS)
        wait_until(lambda: len(self.success_times) >= enough, "writes to be taken")

    def longest_pause_since(self, start: float) -> float:
        times = sorted([start, *(moment for moment in self.success_times if moment > start)])
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def await_members(self) -> list[Gateway]:
        """The primary and its backup, once all other hosts are spares."""
        def role_of(host: Gateway) -> int:
            log = host.log_file.read_text()
            roles = "with a second copy", "as the second copy", "as a spare", "serving\n", "confirming"
            last, role = max((log.rfind(words), role) for role, words in enumerate(roles))
            return role if last >= 0 else len(roles)

        def members() -> list[Gateway]:
            roles = {role_of(host): host for host in self.spools}
            return [roles[0], roles[1]] if sorted(roles) == list(range(len(self.spools))) else []

        found: list[Gateway] = wait_until(members, "two copies")
        return found

    def check_results(self) -> None:
        """Ends the gateway."""
        self.stop_writers()
        for host in self.spools:
            host.hand_over()
        last = max(number for _, number in self.acknowledged)
        wait_until(lambda: final_below(self.site) > last, "the rounds to be final")
        rows = [row for row in self.site.results() if row["count"]]
        assert [row for row in rows if row["count"] > 1] == []
        counted = {(row["group"]["id"], row["round"]): row["mean"] for row in rows}
        assert self.acknowledged.items() - counted.items() == set(), "acknowledged, and lost"
        assert counted.items() - self.sent.items() == set(), "counted, and never sent"


@contextmanager
def killed(host: Gateway, spool: Path) -> Iterator[None]:
    host.crash()
    yield
    host.start()


@contextmanager
def frozen(host: Gateway, spool: Path) -> Iterator[None]:
    host.process.send_signal(signal.SIGSTOP)
    yield
    host.process.send_signal(signal.SIGCONT)


@contextmanager
def cut_off(host: Gateway, spool: Path) -> Iterator[None]:
    """Nothing that it sends reaches another host or the collector."""
    command = ["strace", "-f", "-p", str(host.process.pid), "-o", "/dev/null", "-e", "trace=sendto,connect",
               "-e", "inject=sendto,connect:error=ENETUNREACH"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr and "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.terminate()


@contextmanager
def old_disk(host: Gateway, spool: Path) -> Iterator[None]:
    """It is back before anyone has missed it."""
    with frozen(host, spool):
        old = {file: file.read_bytes() for file in spool.rglob("*") if file.is_file()}
    pause(1)
    with killed(host, spool):
        for file in [file for file in spool.rglob("*") if file.is_file() and file not in old]:
            file.unlink()
        for file, content in old.items():
            file.write_bytes(content)
    yield


@contextmanager
def empty_disk(host: Gateway, spool: Path) -> Iterator[None]:
    with killed(host, spool):
        shutil.rmtree(spool)
    yield


Fault = Callable[[Gateway, Path], ContextManager[None]]
FAULTS: dict[str, Fault] = {
    "killed": killed, "frozen": frozen, "cut_off": cut_off, "old_disk": old_disk, "empty_disk": empty_disk}


def lose_member(gateway: LoadedGateway, fault: str, member: int) -> float:
    """Returns the longest pause of intake until there are two copies again."""
    victim = gateway.await_members()[member]
    gateway.await_intake()
    start = time.monotonic()
    with FAULTS[fault](victim, gateway.spools[victim]):
        gateway.await_intake()
    pause(1)  # Its log may still have its former role.
    gateway.await_members()
    gateway.await_intake()
    return gateway.longest_pause_since(start)
