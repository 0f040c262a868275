"""Processes whose clocks libfaketime has set."""
import atexit
import ctypes
import os
import uuid
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from gateway_steps import serving
from harness import Cluster
from site_steps import campus_of


def faketime_state() -> str:
    """libfaketime would name its own after a process id, and end a process whose id a killed one had."""
    name = f"grove-clock-{uuid.uuid4()}"
    libc = ctypes.CDLL(None)
    libc.sem_open(f"/{name}".encode(), os.O_CREAT, 0o600, 1)
    atexit.register(libc.sem_unlink, f"/{name}".encode())
    memory = Path("/dev/shm", name)
    memory.write_bytes(bytes(4096))
    atexit.register(memory.unlink)
    return f"/{name} /{name}"


def with_clock(file: Path, error: str) -> list[str]:
    """Goes before a command, whose clock is then off by what the file says."""
    file.write_text(error)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={file}", "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1",
            f"FAKETIME_SHARED={faketime_state()}"]


def restart_under(site: Cluster, replica: str, prefix: list[str]) -> None:
    site.fault("kill", replica)
    Cluster(site.dir, site.campus_file, prefix).fault("start", replica)


def share_a_clock(site: Cluster, folder: Path) -> tuple[list[str], Callable[[str], None]]:
    """Restarts the replicas with one clock. Returns the prefix for gateways, and what sets the clock."""
    prefix = with_clock(folder / "clock", "+0")
    for replica in ("collector-1", "collector-2", "collector-3"):
        restart_under(site, replica, prefix)

    def set_clocks(error: str) -> None:
        (folder / "next").write_text(error)
        (folder / "next").replace(folder / "clock")

    return prefix, set_clocks


def beside_early_sender(cleanup: ExitStack, clusters: Clusters, **fields: int) -> tuple[Cluster, Gateway]:
    site = clusters.up(campus_of({"live": ["a", "b"], "cellar": ["logger"]}, 1000) | fields, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 2, segment="live"))
    site.send([(number, "logger", 1) for number in range(3000)])
    return site, gateway
