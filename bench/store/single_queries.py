#!/usr/bin/env python3
"""Times single requests to Prometheus's query API, on the portfolio of dashboards.py. Prints Markdown.

Each is asked three times with Grove's caches refused, and the run with the least processor time counts.
"""
import argparse
import json
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Iterator
from urllib.parse import urlencode

from dashboards import DAY, SHAPES
from stored_estate import ORIGIN_S, Estate, add_options, processor_ms

HOUR = 3600


def mean(by: str, choice: str, length_s: int, modifier: str = " offset 1ms") -> str:
    return " / ".join(f"sum by ({by}) (sum_over_time(t_{name}{choice}[{length_s}s]{modifier}))"
                      for name in ("sum", "count"))


def requests(now: int) -> Iterator[tuple[str, str, dict[str, object]]]:
    """A name, a path and the parameters."""
    def graph(name: str, query: str, length_s: int, step_s: int) -> tuple[str, str, dict[str, object]]:
        end = now - now % step_s
        return name, "query_range", {"query": query, "start": end - length_s, "end": end, "step": step_s}

    def instant(name: str, query: str) -> tuple[str, str, dict[str, object]]:
        return name, "query", {"query": query, "time": now - 7}

    site, city = '{building="7"}', '{city="0"}'
    week: dict[str, object] = {"start": now - 7 * DAY, "end": now - 7}
    yield instant("one room now", 't{room="7"}')
    yield instant("an alert on all rooms", "t > 16000")
    yield instant("all rooms now", "t")
    yield graph("a site's rooms, last minute", f"t{site}", 60, 1)
    yield graph("a site's rooms, 10 minutes by 5 s", f"avg_over_time(t{site}[5s])", 590, 5)
    yield graph("a site's rooms, a day by 5 minutes", f"t{site}", DAY, 300)
    yield graph("a site's mean, a day by 5 minutes", mean("building", site, 300), DAY, 300)
    yield graph("a site's mean, 13 months by the day", mean("building", site, DAY), 395 * DAY, DAY)
    yield instant("a city's table of the last hour", mean("building", city, HOUR))
    yield instant("a ranking of all sites' month", f"topk(10, {mean('building', '', 30 * DAY)})")
    yield graph("the mean of all, a week by the hour", mean("", "", HOUR), 7 * DAY, HOUR)
    yield graph("each site's mean, a week by the hour", mean("building", "", HOUR), 7 * DAY, HOUR)
    yield graph("the mean of rooms' means, a week by the hour", "avg(t)", 7 * DAY, HOUR)
    yield instant("all rooms' 10 minutes, round by round", "max(avg_over_time(t[10m]))")
    yield graph("too much work", "avg(avg_over_time(t[1d]))", 300 * DAY, HOUR)
    yield graph("too much memory", "t", 20 * DAY, HOUR)
    yield "the metrics", "label/__name__/values", week
    yield "the labels", "labels", week
    yield "the buildings", "label/building/values", {"match[]": "t", **week}
    yield "a site's rooms", "label/room/values", {"match[]": f"t{site}", **week}
    yield "all series of a metric", "series", {"match[]": "t", **week}


def ask(estate: Estate, path: str, parameters: dict[str, object]) -> tuple[float, float, int, int]:
    """Processor and wall milliseconds, the status, and the answer's bytes."""
    before_ms, start_s = processor_ms(estate.pid), time.monotonic()
    estate.server.request("GET", f"/api/v1/{path}?{urlencode(parameters)}",
                          headers={"Cache-Control": "no-cache"})
    answer = estate.server.getresponse()
    text = answer.read()
    times = processor_ms(estate.pid) - before_ms, 1e3 * (time.monotonic() - start_s)
    assert answer.status in (200, 422), json.loads(text)
    return *times, answer.status, len(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_options(parser)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        estate = Estate(folder / "portfolio", SHAPES["portfolio"], options)
        stack.callback(estate.run, "down")
        if not estate.folder.exists():
            subprocess.run(estate.found()[:-2], check=True)
        estate.start()
        print("| request | processor ms | wall ms | status | kB |\n" + "| --- " * 5 + "|")
        runs = {"the first, which makes the labels": [ask(estate, "metadata", {})]}
        for name, path, parameters in requests(ORIGIN_S + estate.shape.end):
            runs[name] = [ask(estate, path, parameters) for _ in range(3)]
        for name, own in runs.items():
            print("| {} | {:.2f} | {:.2f} | {} | {:.1f} |".format(name, *min(own)[:3], min(own)[3] / 1e3))


if __name__ == "__main__":
    main()
