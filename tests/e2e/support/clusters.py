"""Clusters and single nodes that a test starts, and that stop when it ends."""
import json
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Optional

import pytest

from harness import GROVE, Cluster, Json, first_ports, kernel_links_available, small_campus
from ports import LAB_BLOCKS, reserve


class Clusters:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.made: list[Cluster] = []
        self.reservations = ExitStack()

    def prepare(self, campus: Optional[Json] = None) -> Cluster:
        """Writes the campus file, by default small_campus(), and starts nothing."""
        cluster = Cluster(self.folder / f"run{len(self.made)}", self.folder / f"campus{len(self.made)}.json")
        cluster.campus_file.write_text(json.dumps(campus or small_campus()))
        first_ports[cluster.dir], reservation = reserve(LAB_BLOCKS, reuse_address=True)
        self.reservations.enter_context(reservation)
        self.made.append(cluster)
        return cluster

    def up(self, campus: Optional[Json] = None, *options: object) -> Cluster:
        """A running cluster. A test that asks for kernel links is skipped where they cannot be made."""
        if "kernel" in options and not kernel_links_available():
            pytest.skip("kernel links need root and network namespaces")
        cluster = self.prepare(campus)
        cluster.up(*options)
        return cluster

    def close(self) -> None:
        for cluster in self.made:
            cluster.run("down", check=False)
            shutil.rmtree(cluster.dir / "data", ignore_errors=True)
        self.reservations.close()


class Machines:
    """Starts nodes by hand, each from a copy of its own folder."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.processes: dict[str, "subprocess.Popen[bytes]"] = {}
        self.programs: dict[str, Path] = {}

    def start(self, folder: Path, release: Path = GROVE) -> None:
        home = shutil.copytree(folder, self.root / folder.name)
        program = "grove-relay" if folder.parent.name == "relays" else "grove-collector"
        self.programs[folder.name] = release.with_name(program)
        self.processes[folder.name] = subprocess.Popen([self.programs[folder.name], home / "settings.json"])

    def restart(self, name: str, program: Optional[Path] = None) -> None:
        self.processes[name].terminate()
        self.processes[name].wait()
        self.programs[name] = program or self.programs[name]
        self.processes[name] = subprocess.Popen([self.programs[name], self.root / name / "settings.json"])
