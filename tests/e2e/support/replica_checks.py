"""A load to run during faults, and checks that ask each replica by itself."""
import json
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator, Optional

from harness import Cluster, Json, Reading, sensor_names, wait_until

REPLICAS = ["collector-1", "collector-2", "collector-3"]


def replicas_of(cluster: Cluster) -> list[str]:
    return [f"collector-{index + 1}" for index in range(len(cluster.api_urls()))]


def get(cluster: Cluster, replica: str, path: str) -> Optional[Json]:
    """None if the replica is away or declines to answer."""
    try:
        with urllib.request.urlopen(cluster.api_urls()[int(replica[-1]) - 1] + path, timeout=20) as reply:
            return json.load(reply)
    except (urllib.error.URLError, ConnectionError):
        return None


def replica_status(cluster: Cluster, replica: str) -> Json:
    return wait_until(lambda: get(cluster, replica, "/v1/status"), f"the status of {replica}")


def wait_for_trouble(cluster: Cluster, replica: str, words: str) -> None:
    wait_until(lambda: words in (replica_status(cluster, replica)["replica"]["waiting"] or ""),
               f"{replica} to say {words!r}")


def followers(cluster: Cluster) -> list[str]:
    leader = cluster.leader()
    return [name for name in replicas_of(cluster) if name != leader]


def data_dir(cluster: Cluster, replica: str) -> Path:
    return Path(cluster.nodes()[replica]["data_dir"])


def segment_files(cluster: Cluster, replica: str) -> list[Path]:
    """Those that hold entries, oldest first."""
    return sorted(path for path in (data_dir(cluster, replica) / "log").glob("*.log") if path.stat().st_size)


def readings_for(cluster: Cluster, rounds: range) -> list[Reading]:
    names = sensor_names(cluster.campus())
    return [(number, name, (number * 7 + index) % 100)
            for number in rounds for index, name in enumerate(names)]


def save(cluster: Cluster, rounds: range, *options: object) -> None:
    readings = readings_for(cluster, rounds)
    assert cluster.send(readings, *options) == {(number, name): "saved" for number, name, _ in readings}


def expect_results(cluster: Cluster, replica: str, rounds: range) -> None:
    """Each of these rounds becomes final on this replica, with exactly the readings that `save` sent."""
    def probe() -> Optional[Json]:
        page = get(cluster, replica, f"/v1/results?from={rounds.start}&to={rounds.stop}&group_by=")
        return page if page and page["final_below"] >= rounds.stop else None

    expected = {number: (0, 0.0) for number in rounds}
    for number, _, value in readings_for(cluster, rounds):
        expected[number] = (expected[number][0] + 1, expected[number][1] + float(str(value)))
    rows = wait_until(probe, f"final results on {replica}")["results"]
    found = {row["round"]: (row["count"], float(row["sum"])) for row in rows}
    assert found == expected, f"wrong on {replica}: {sorted(found.items() ^ expected.items())[:10]}"


def final_below(cluster: Cluster) -> int:
    """From a read of results, which unlike the status is never stale."""
    def probe() -> Optional[Json]:
        pages = (get(cluster, replica, "/v1/latest") for replica in replicas_of(cluster))
        return next(filter(None, pages), None)
    return int(wait_until(probe, "a replica to answer")["final_below"])


def wait_for_progress(cluster: Cluster, rounds: int = 20) -> None:
    goal = final_below(cluster) + rounds
    wait_until(lambda: final_below(cluster) >= goal, "rounds to become final")


@contextmanager
def under_load(cluster: Cluster, rounds: range, rounds_per_s: int = 200) -> Iterator[None]:
    """Every reading must be saved, whatever happens inside."""
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(save, cluster, rounds, "--rate", rounds_per_s)
        wait_for_progress(cluster)
        yield
        sending.result()
