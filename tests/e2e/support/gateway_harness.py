"""A gateway and a mosquitto broker as processes on loopback, and the clients that feed them."""
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections import Counter
from contextlib import ExitStack
from decimal import Decimal
from fnmatch import fnmatch
from itertools import takewhile
from pathlib import Path
from typing import IO, Container, Iterable, Optional, Union

from harness import GROVE, Cluster, Json, wait_until
from ports import free_port as free_port

ROUND_MS = 25
QUICK = ("--lateness", 1)
HTTP = ("--influx", 0)
TOPIC = "grove/bus1/f1-t.0"


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def spawn(
    cleanup: ExitStack,
    command: Iterable[object],
    stdout: Optional[IO[str]] = None,
    stderr: Optional[IO[str]] = None,
) -> "subprocess.Popen[bytes]":
    process = cleanup.enter_context(
        subprocess.Popen([str(word) for word in command], stdout=stdout, stderr=stderr)
    )
    cleanup.callback(process.kill)
    return process


def make_certificate(folder: Path) -> tuple[Path, Path]:
    """A self-signed certificate for localhost, and its key."""
    certificate, key = folder / "localhost.pem", folder / "localhost.key"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            "/CN=localhost",
            "-addext",
            "subjectAltName=DNS:localhost,IP:127.0.0.1",
            "-keyout",
            key,
            "-out",
            certificate,
        ],
        check=True,
        capture_output=True,
    )
    return certificate, key


class Broker:
    def __init__(self, cleanup: ExitStack, folder: Path, settings: str = "allow_anonymous true") -> None:
        self.cleanup = cleanup
        self.port = free_port()
        self.url = f"mqtt://127.0.0.1:{self.port}"
        self.settings_file = folder / "mosquitto.conf"
        # Under root, mosquitto would otherwise change its user and lose access to the folder.
        self.settings_file.write_text(
            f"listener {self.port} 127.0.0.1\nuser root\nmax_queued_messages 0\n"
            f"persistence true\npersistence_location {folder}/\n{settings}\n"
        )
        self.start()

    def start(self) -> None:
        program = shutil.which("mosquitto") or "/usr/sbin/mosquitto"
        self.process = spawn(self.cleanup, [program, "-c", self.settings_file])
        wait_until(lambda: is_listening(self.port), "the broker")

    def publish(self, topic: str, *payloads: object, options: Iterable[object] = ()) -> None:
        command = f"mosquitto_pub -h 127.0.0.1 -p {self.port} -q 1 -l".split()
        # It exits early once its packet ids wrap around.
        for first in range(0, len(payloads), 60_000):
            lines = "".join(f"{one}\n" for one in payloads[first:first + 60_000])
            subprocess.run([*command, "-t", topic, *map(str, options)], input=lines, text=True, check=True)


class Gateway:
    """Its verdicts and its log are kept over restarts."""

    def __init__(
        self,
        cleanup: ExitStack,
        cluster: Cluster,
        *options: object,
        name: str = "gateway",
        segment: str = "bus1",
        prefix: Iterable[str] = (),
    ) -> None:
        self.cleanup = cleanup
        self.cluster = cluster
        self.patterns = [segment, *takewhile(lambda word: not word.startswith("--"), map(str, options))]
        self.command = [*prefix, GROVE, "gateway", segment, "--dir", cluster.dir, *options]
        self.verdict_file = cluster.dir.parent / f"{name}.jsonl"
        self.log_file = cluster.dir.parent / f"{name}.log"
        self.tls: Optional[ssl.SSLContext] = None
        self.start()

    def start(self) -> None:
        with self.verdict_file.open("a") as verdicts, self.log_file.open("w") as log:
            self.process = spawn(self.cleanup, self.command, verdicts, log)

    def crash(self) -> None:
        self.process.kill()
        self.process.wait()

    def hand_over(self) -> None:
        self.process.send_signal(signal.SIGUSR1)
        assert self.process.wait(30) == 0

    def logged(self, pattern: str) -> "re.Match[str]":
        found: "re.Match[str]" = wait_until(lambda: re.search(pattern, self.log_file.read_text()), pattern)
        return found

    def ready(self) -> "Gateway":
        self.logged("granted")
        if "--mqtt" in self.command:
            self.logged("subscribed")
        return self

    def fully_ready(self) -> "Gateway":
        """For a gateway of several segments. It serves from its first lease on, and the others may lag."""
        for segment in self.cluster.campus()["segments"]:
            if segment["sensors"] and any(fnmatch(segment["name"], pattern) for pattern in self.patterns):
                self.logged(f" {re.escape(segment['name'])}: the collector granted")
        return self.ready()

    def url(self) -> str:
        return self.logged(r"listening on (\S+)\n")[1]

    def request(
        self, path: str, body: Union[str, bytes, None] = None, headers: Optional[dict[str, str]] = None
    ) -> tuple[int, str]:
        data = body.encode() if isinstance(body, str) else body
        try:
            with urllib.request.urlopen(
                urllib.request.Request(self.url() + path, data, headers or {}), timeout=30, context=self.tls
            ) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def write(self, *lines: str) -> int:
        return self.request("/write?precision=ms", "\n".join(lines))[0]

    def metric(self, name: str) -> int:
        found = re.search(rf"^grove_gateway_{name}\S* (\S+)$", self.request("/metrics")[1], re.MULTILINE)
        assert found, name
        return int(float(found[1]))

    def verdicts(self) -> list[Json]:
        return [json.loads(line) for line in self.verdict_file.read_text().split("\n")[:-1]]

    def tally(self, total: int, inherited_rounds: Container[int] = ()) -> dict[str, int]:
        """How many there are of each verdict, once there are `total`. A successor may or may not print
        `saved` again for the rounds that it inherits, so those lines are left out."""
        def own() -> list[str]:
            return [line["verdict"] for line in self.verdicts()
                    if line["verdict"] != "saved" or line["round"] not in inherited_rounds]
        wait_until(lambda: len(own()) >= total, f"{total} verdicts")
        return Counter(own())


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def lines_from(start_ms: int, count: int, sensor: str = "f1-t.0") -> list[str]:
    """One reading of 1 in each of `count` rounds."""
    return [f"air,sensor={sensor} value=1 {start_ms + ROUND_MS * step}" for step in range(count)]


def counted(site: Cluster, gateway: Gateway) -> tuple[int, float]:
    """The count and the sum of all results, once they are final past every saved reading."""
    last_round = max(line["round"] for line in gateway.verdicts() if line["verdict"] == "saved")
    wait_until(lambda: site.status()["rounds"]["final_below"] > last_round, "the rounds to be final")
    rows = site.results()
    return sum(row["count"] for row in rows), float(sum(Decimal(row["sum"]) for row in rows))


def round_at(site: Cluster, unix_ms: int) -> int:
    campus = site.status()["campus"]
    return int((unix_ms * 1000 - campus["origin_unix_us"]) // campus["round_us"])


def final_below(site: Cluster) -> int:
    return int(site.status()["rounds"]["final_below"])


def readable(site: Cluster) -> int:
    """How many readings the results hold, final or not."""
    return sum(row["count"] for row in site.results())
