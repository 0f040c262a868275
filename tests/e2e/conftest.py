"""Fixtures for tests on real processes. Every cluster is stopped when its test or module ends."""
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Iterator

import pytest

from browser_harness import Browser, open_browser
from clusters import Clusters, Machines
from gateway_harness import Broker
from harness import GROVE, Cluster, small_campus

# A background job inherits it as ignored, and would pass that on to the programs that tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)

# The modules of support/ that have fixtures of their own.
pytest_plugins = ["bench_runs", "namespace_hosts", "resources"]

LONG_FILES = ("test_audit", "test_rollout", "test_slow_link", "test_upgrade")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Long files start first, so that no worker is left with one at the end."""
    items.sort(key=lambda item: not item.path.name.startswith(LONG_FILES))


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


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    made = Machines(tmp_path / "machines")
    yield made
    for process in made.processes.values():
        process.kill()
        process.wait()
