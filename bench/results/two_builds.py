"""Gives two builds the same readings, checks that their answers are equal, and times each kind of query.

Example: two_builds.py old/grove build/grove --series 1000 --rounds 20000
"""
import argparse
import hashlib
import json
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

SERIES_PER_SEGMENT = 500
SERIES_PER_BUILDING = 20
EXPORT_ROWS = 500_000


def campus(series: int, round_ms: int) -> dict[str, Any]:
    def segment(first: int) -> dict[str, Any]:
        return {"name": f"s{first}", "mbps": 10_000, "relays": [f"r{first // SERIES_PER_SEGMENT % 2}"],
                "sensors": [{"name": f"t{at}", "metric": "t", "count": 3,
                             "tags": {"room": str(at), "building": str(at // SERIES_PER_BUILDING)}}
                            for at in range(first, min(first + SERIES_PER_SEGMENT, series))]}
    return {"name": "two", "round_ms": round_ms, "origin": "2020-01-01T00:00:00Z", "group_by": ["room"],
            "metrics": [{"name": "t", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01}],
            "collector": "c", "relays": ["r0", "r1"],
            "links": [{"a": relay, "b": "c", "mbps": 10_000} for relay in ("r0", "r1")],
            "segments": [segment(first) for first in range(0, series, SERIES_PER_SEGMENT)]}


def fill(program: Path, folder: Path, options: argparse.Namespace, stack: ExitStack) -> HTTPConnection:
    def run(*words: object) -> None:
        subprocess.run([program, *map(str, words), "--dir", folder / "run"], check=True,
                       stdout=subprocess.DEVNULL)
    (folder / "campus.json").write_text(json.dumps(campus(options.series, options.round_ms)))
    stack.callback(run, "down")
    run("up", folder / "campus.json", "--replicas", 1)
    seconds = max(2, options.rounds * max(options.series, 50) // 1_000_000)
    run("load", "--rate", 1.05 * options.rounds / seconds, "--seconds", seconds, "--warm-up", 0, "--seed", 1,
        "--values", "room", "--workers", 2, "--quiet")
    (api,) = json.loads((folder / "run" / "deployment.json").read_text())["api"]
    return HTTPConnection(api["host"], api["port"])


def queries(series: int, end: int, round_ms: int) -> dict[str, str]:
    def rows(first: int, count: int, more: str = "", route: str = "results") -> str:
        return f"/v1/{route}?format=csv&from={max(first, 0)}&to={min(first + count, end)}{more}"
    window = f"&window={max(1, end * round_ms // 60_000_000)}m"
    export = EXPORT_ROWS // series
    return {"latest of one series": "/v1/latest?format=csv&tag=room=1",
            "latest of all": "/v1/latest?format=csv",
            "one series, last 60 rounds": rows(end - 60, 60, "&tag=room=1"),
            "one series, raw": rows(0, end, "&tag=room=1"),
            "one series by minutes": rows(7, end, "&tag=room=1" + window),
            "one series by 61 rounds": rows(7, end, f"&tag=room=1&window={61 * round_ms}ms"),
            "a building by minutes": rows(7, end, "&tag=building=0&group_by=building" + window),
            "the campus by minutes": rows(7, end, "&group_by=" + window),
            "a total of each series": rows(7, end - 14, "&window=all"),
            "an old round of all": rows(end // 3, 1),
            "old pages of 10,000": rows(end // 4, export),
            "new pages of 10,000": rows(end - export, export),
            "old pages of 100,000": rows(end // 4, export, "&limit=100000"),
            "old rows as a stream": rows(end // 4, export, "&follow=false", "events"),
            "missing": f"/v1/rounds/{end // 3}/missing"}


def fetch(connection: HTTPConnection, path: str) -> tuple[float, bytes]:
    """The milliseconds that all pages took, and a digest of their rows."""
    pages, headers = list[bytes](), dict[str, str]()
    started_s = time.perf_counter()
    while not pages or headers["Last-Event-ID"]:
        connection.request("GET", path, headers=headers)
        answer = connection.getresponse()
        pages.append(answer.read())
        assert answer.status == 200, pages[-1]
        headers["Last-Event-ID"] = answer.headers.get("Grove-Next-From", "")
    taken_ms = 1000 * (time.perf_counter() - started_s)
    lines = b"".join(pages).splitlines()
    if path.startswith("/v1/events"):
        lines = [line for line in lines if line.endswith(b",degC")]
    return taken_ms, hashlib.sha256(b"\n".join(lines)).digest()


def latest_among_exports(server: HTTPConnection, readers: int) -> str:
    """The median and the longest time of a short query, while each reader asks for long pages."""
    end_s = time.monotonic() + 3

    def export(_: int) -> None:
        with closing(HTTPConnection(server.host, server.port)) as connection:
            while time.monotonic() < end_s:
                connection.request("GET", "/v1/results?group_by=&format=packed")
                connection.getresponse().read()
    with ThreadPoolExecutor(readers) as pool:
        exports, times_ms = pool.map(export, range(readers)), []
        while time.monotonic() < end_s:
            time.sleep(0.02)
            times_ms.append(fetch(server, "/v1/latest?tag=room=1")[0])
        list(exports)
    return f"{statistics.median(times_ms):9.1f} {max(times_ms):9.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs=2)
    parser.add_argument("--series", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=20_000)
    parser.add_argument("--round-ms", type=int, default=1000)
    parser.add_argument("--long-readers", type=int, help="also time a short query among so many")
    options = parser.parse_args()
    with ExitStack() as stack:
        servers = [fill(program, Path(stack.enter_context(tempfile.TemporaryDirectory())), options, stack)
                   for program in options.programs]
        print("ms for each build: the first time, and the median of four more")
        for name, path in queries(options.series, options.rounds, options.round_ms).items():
            runs = [[fetch(server, path) for server in servers] for _ in range(5)]
            # The loads may stop a round apart.
            assert "latest" in name or len({digest for run in runs for _, digest in run}) == 1, path
            times = [f"{first[0]:9.1f} {statistics.median(ms for ms, _ in later):9.1f}"
                     for first, *later in zip(*runs)]
            print(f"{name:28}", " |".join(times), flush=True)
        if options.long_readers:
            times = [latest_among_exports(server, options.long_readers) for server in servers]
            print(f"{'among long: median, longest':28}", " |".join(times))


if __name__ == "__main__":
    main()
