"""Fixtures for tests on real processes. Every cluster is stopped when its test or module ends."""
import json
import shutil
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Iterator, Optional

import pytest

from browser_harness import Browser, open_browser
from gateway_harness import Broker
from harness import GROVE, Cluster, Json, first_ports, kernel_links_available, small_campus
from ports import LAB_BLOCKS, reserve

# A background job inherits it as ignored, and would pass that on to the programs that tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)

LONG_FILES = ("test_audit", "test_rollout", "test_slow_link", "test_upgrade")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Long files start first, so that no worker is left with one at the end."""
    items.sort(key=lambda item: not item.path.name.startswith(LONG_FILES))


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


@pytest.fixture
def clusters(tmp_path: Path) -> Iterator[Clusters]:
    made = Clusters(tmp_path)
    yield made
    made.close()


@pytest.fixture(scope="module")
def module_clusters(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Clusters]:
    made = Clusters(tmp_path_factory.mktemp("module"))
    yield made
    made.close()


@pytest.fixture
def cluster(clusters: Clusters) -> Cluster:
    """small_campus(), running with the default settings."""
    return clusters.up()


@pytest.fixture
def cleanup() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def site(clusters: Clusters) -> Cluster:
    """One floor and one replica, for a gateway."""
    campus = small_campus(floors=1)
    campus["metrics"][0]["error_codes"] = [85]
    return clusters.up(campus, "--replicas", 1)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with open_browser() as made:
        yield made


@pytest.fixture
def broker(cleanup: ExitStack, tmp_path: Path) -> Broker:
    return Broker(cleanup, tmp_path)


@pytest.fixture(scope="session")
def package(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "--config", GROVE.parent / "package.cmake", "-B", folder], check=True)
    return next(folder.glob("grove_*.deb"))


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


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    made = Machines(tmp_path / "machines")
    yield made
    for process in made.processes.values():
        process.kill()
        process.wait()
