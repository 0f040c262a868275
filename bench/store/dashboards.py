#!/usr/bin/env python3
"""Dashboards on one replica. Prints Markdown.

peer: queries a second beside VictoriaMetrics, on the same cells and cores, with answers checked equal.
The peer is asked only for the sums. Both are timed with their caches and without.
Needs victoria-metrics and wrk.
portfolio: the waits of 200 queries a second and 500 streams, while a million sensors report.

--api chooses how Grove is asked: through /v1/results, or through Prometheus's query API. There a range
includes both its ends, so `promql` adds "offset 1ms" as the shipped dashboard does, and `plain-promql`
does not.
"""
import argparse
import asyncio
import json
import random
import re
import shlex
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from http.client import HTTPConnection
from itertools import groupby
from pathlib import Path
from typing import Iterator, NamedTuple
from urllib.parse import urlencode

from stored_estate import (CITIES, ORIGIN_S, ROOMS_PER_BUILDING, Estate, Shape, add_options, city_of, fetch,
                           processor_ms, zipf_weights)

DAY = 86_400
SHAPES = {"peer": Shape(10_000, 1000, DAY, DAY - 1800),
          "portfolio": Shape(50_000, 1000, 396 * DAY, 396 * DAY - 600, 395 * DAY)}
MODIFIERS = {"promql": " offset 1ms", "plain-promql": ""}
WRK_SCRIPT = """
local requests, at = {}, 0
function init()
  for line in io.lines("paths") do requests[#requests + 1] = wrk.format("GET", line) end
end
function request() at = at % #requests + 1; return requests[at] end
"""


class Panel(NamedTuple):
    kind: str
    tag: str
    value: int
    group_by: str
    length: int  # In rounds, which are seconds.
    window: int

    def path(self, end: int) -> str:
        choice = f"tag={self.tag}={self.value}" if self.tag else "top=10"
        window = {1: "", self.length: "&window=all"}.get(self.window, f"&window={self.window}s")
        return (f"/v1/results?format=csv&from={end - self.length}&to={end}&{choice}"
                f"&group_by={self.group_by}{window}")

    def live_path(self) -> str:
        return re.sub(r"from=\d+&to=\d+", f"last={self.length}s", self.path(self.length))

    def sums(self, name: str, modifier: str = "") -> str:
        choice = f'{{{self.tag}="{self.value}"}}' if self.tag else ""
        return f"sum by ({self.group_by}) (sum_over_time({name}{choice}[{self.window}s]{modifier}))"

    def query_path(self, query: str, end: int) -> str:
        return "/api/v1/query_range?" + urlencode({"query": query, "step": self.window, "end": ORIGIN_S + end,
                                                   "start": ORIGIN_S + end - self.length + self.window})

    def peer_path(self, end: int) -> str:
        return self.query_path(self.sums("s"), end)

    def own_path(self, end: int, api: str) -> str:
        if api == "results":
            return self.path(end)
        return self.query_path(self.sums("t_sum", MODIFIERS[api]), end)

    def live_query_path(self, now: int, api: str) -> str:
        """As in Grafana, a graph ends on a whole step, and a table or a ranking at the present."""
        mean = " / ".join(self.sums(name, MODIFIERS[api]) for name in ("t_sum", "t_count"))
        return self.query_path(mean if self.tag else f"topk(10, {mean})",
                               now if self.window == self.length else now - now % self.window)


def panels(shape: Shape, draw: random.Random, count: int) -> Iterator[Panel]:
    for site in draw.choices(shape.buildings(), zipf_weights(len(shape.buildings())), k=count):
        city = draw.choices(range(CITIES), zipf_weights(CITIES))[0]
        kinds = [Panel("a site's last minute", "building", site, "building", 60, 1),
                 Panel("its day by 5 minutes", "building", site, "building", DAY, 300),
                 Panel("a table of a city's hour", "city", city, "building", 3600, 3600),
                 Panel("a site's 13 months by the day", "building", site, "building", 396 * DAY, DAY),
                 Panel("a ranking of all sites' month", "", 0, "building", 30 * DAY, 30 * DAY)]
        yield draw.choices(kinds, [share * (one.length <= shape.end)
                                   for one, share in zip(kinds, (70, 22, 6, 1, 1))])[0]


def start_peer(estate: Estate, options: argparse.Namespace, stack: ExitStack) -> tuple[int, HTTPConnection]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        host, port = probe.getsockname()
    peer = stack.enter_context(subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, options.cores)), options.victoria_metrics,
         "-retentionPeriod=100y", f"-storageDataPath={estate.folder}/peer",
         f"-httpListenAddr={host}:{port}", "-loggerLevel=ERROR"]))
    stack.callback(peer.terminate)
    while peer.poll() is None:
        with suppress(ConnectionRefusedError), socket.create_connection((host, port)):
            return peer.pid, HTTPConnection(host, port)
        time.sleep(0.1)
    raise SystemExit("VictoriaMetrics did not start")


def peer_lines(writer: list[str]) -> Iterator[bytes]:
    """A sample has the time of its first round's end, since the peer's windows include their ends."""
    with subprocess.Popen(writer, stdout=subprocess.PIPE, text=True) as cells:
        for room, group in groupby((line.split(",") for line in cells.stdout or []), lambda cell: cell[1]):
            rows, building = list(group), int(room) // ROOMS_PER_BUILDING
            labels = {"__name__": "s", "room": room, "building": str(building),
                      "city": str(city_of(building))}
            line = {"metric": labels, "values": [int(row[3]) for row in rows],
                    "timestamps": [1000 * (ORIGIN_S + int(row[0]) + 1) for row in rows]}
            yield json.dumps(line).encode() + b"\n"
    assert cells.returncode == 0, shlex.join(writer)


def check_equal(panel: Panel, estate: Estate, peer: HTTPConnection) -> None:
    (page,) = fetch(estate.server, panel.path(estate.shape.end).replace("=csv", "=json"))
    ours = {(row["round"], row["group"]["building"]): int(row["sum"]) for row in json.loads(page)["results"]}
    for server, path in ((peer, panel.peer_path(estate.shape.end)),
                         (estate.server, panel.own_path(estate.shape.end, "promql"))):
        (page,) = fetch(server, path)
        theirs = {(end - ORIGIN_S - panel.window, series["metric"]["building"]): int(value)
                  for series in json.loads(page)["data"]["result"] for end, value in series["values"]}
        if ours != theirs:
            raise SystemExit(f"the answers differ for {path}")


def hammer(pid: int, server: HTTPConnection, paths: list[str], readers: int, is_fresh: bool,
           options: argparse.Namespace) -> str:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "paths").write_text("\n".join(paths))
        Path(folder, "ask.lua").write_text(WRK_SCRIPT)
        before_ms = processor_ms(pid)
        said = subprocess.check_output(
            ["wrk", "-t5", f"-c{readers}", f"-d{options.seconds}", "--timeout", "60", "-s", "ask.lua",
             *(["-H", "Cache-Control: no-cache"] if is_fresh else []),
             f"http://{server.host}:{server.port}"], cwd=folder, text=True)
    assert "Non-2xx" not in said and "Socket errors" not in said, said
    count = int(re.findall(r"(\d+) requests in", said)[0])
    return f"{count / options.seconds:.0f} | {(processor_ms(pid) - before_ms) / max(count, 1):.3f}"


def compare(estate: Estate, options: argparse.Namespace, stack: ExitStack) -> None:
    writer = None if estate.folder.exists() else estate.found()
    pid, peer = start_peer(estate, options, stack)
    if writer:
        peer.request("POST", "/api/v1/import", peer_lines(writer))
        assert not peer.getresponse().read()
        fetch(peer, "/internal/force_flush")
        fetch(peer, "/internal/force_merge")
    estate.start()
    mix = list(panels(estate.shape, random.Random(options.seed), 20_000))
    for panel in mix[:300]:
        check_equal(panel, estate, peer)
    print("| caches | readers | Grove, queries/s | processor ms each | VictoriaMetrics | ms each |")
    print("| --- " * 6 + "|")
    end = estate.shape.end
    for is_fresh, readers in options.repeats * [(False, 50), (False, 200), (True, 50), (True, 200)]:
        ours = hammer(estate.pid, estate.server, [one.own_path(end, options.api) for one in mix], readers,
                      is_fresh, options)
        theirs = hammer(pid, peer, [one.peer_path(end) + is_fresh * "&nocache=1" for one in mix], readers,
                        False, options)
        print(f"| {'off' if is_fresh else 'on'} | {readers} | {ours} | {theirs} |", flush=True)


async def browse(estate: Estate, options: argparse.Namespace) -> None:
    """A wait runs from when the query was due, and a refusal is an endless one."""
    waits_ms: dict[str, list[float]] = defaultdict(list)

    async def ask(path: str, patience_s: float) -> bytes:
        reader, writer = await asyncio.open_connection(estate.server.host, estate.server.port)
        headers = "Host: localhost\r\nConnection: close\r\n" + options.fresh * "Cache-Control: no-cache\r\n"
        writer.write(f"GET {path} HTTP/1.1\r\n{headers}\r\n".encode())
        asyncio.get_running_loop().call_later(patience_s, writer.close)
        answer = await reader.read()
        writer.close()
        return answer

    async def show(panel: Panel, due_s: float) -> None:
        await asyncio.sleep(due_s - time.monotonic())
        if options.api == "results":
            is_answered = (await ask(panel.live_path(), 30)).endswith(b",ppm\n")
        else:
            now = newest + int(time.monotonic() - start_s)
            is_answered = (await ask(panel.live_query_path(now, options.api), 30)).endswith(b'"]]}]}}')
        waits_ms[panel.kind].append(1e3 * (time.monotonic() - due_s) if is_answered else float("inf"))

    mix = list(panels(estate.shape, random.Random(options.seed), 200 * options.seconds))
    sites = [panel.value for panel in mix if panel.tag == "building"][:500]
    streams = asyncio.gather(*(ask(f"/v1/events?last=1s&tag=building={site}", options.seconds + 1)
                               for site in sites))
    newest = json.loads(fetch(estate.server, "/v1/latest?tag=room=0")[0])["newest_round"] + 1
    start_s = time.monotonic() + 1
    await asyncio.gather(*(show(panel, start_s + at / 200) for at, panel in enumerate(mix)))
    print("| kind | queries | unanswered | median, ms | p99 |\n" + "| --- " * 5 + "|")
    for kind, waits in waits_ms.items():
        print(f"| {kind} | {len(waits)} | {waits.count(float('inf'))} | {statistics.median(waits):.1f} "
              f"| {sorted(waits)[len(waits) * 99 // 100]:.1f} |")
    print("The stream with the fewest final rounds had",
          min(one.count(b"event: final") for one in await streams))


def serve_portfolio(estate: Estate, options: argparse.Namespace) -> None:
    if not estate.folder.exists():
        subprocess.run(estate.found()[:-2], check=True)
    estate.start()
    for has_readers in False, True:
        load = estate.command("load", "--rate", 1, "--seconds", options.seconds, "--warm-up", 5,
                              "--values", "room", "--workers", 2, "--quiet")
        with subprocess.Popen(load):
            first = fetch(estate.server, "/v1/latest?tag=room=0")
            while fetch(estate.server, "/v1/latest?tag=room=0") == first:
                time.sleep(1)
            before_ms = processor_ms(estate.pid)
            if has_readers:
                asyncio.run(browse(estate, options))
        print(f"The replica took {(processor_ms(estate.pid) - before_ms) / 1e3:.1f} processor seconds",
              flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=SHAPES)
    parser.add_argument("--api", choices=["results", *MODIFIERS], default="results")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--repeats", type=int, default=3, help="of the peer case")
    parser.add_argument("--fresh", action="store_true", help="the portfolio's queries refuse Grove's caches")
    parser.add_argument("--victoria-metrics", default="victoria-metrics")
    add_options(parser)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        estate = Estate(folder / options.case, SHAPES[options.case], options)
        stack.callback(estate.run, "down")
        compare(estate, options, stack) if options.case == "peer" else serve_portfolio(estate, options)


if __name__ == "__main__":
    main()
