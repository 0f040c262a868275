#!/usr/bin/python3
"""Places a portfolio on a few machines, and draws its outages. Writes campus.json and sites.json.

Each site goes to a region with its uplink's round trip. A region is two machines. Both are hosts of the
site's gateway, and one has all its relays. Relays above the sites go to the hubs.
Each host needs `token`, `gateway.pem` and `gateway.key` in --secrets.
"""
import argparse
import itertools
import json
import random
from collections import Counter, defaultdict
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

FIRST_PORT = 7500


@dataclass
class Site:
    name: str
    round_trip_ms: int
    hosts: list[str]  # The first starts first, and so usually serves.
    relays_host: str
    port: int
    periods: list[int]
    outages: list[tuple[int, int]]  # In seconds of the load.

    def is_away(self, since: float, until: float) -> bool:
        return any(start <= until and since < end for start, end in self.outages)


def read_sites(folder: Path) -> dict[str, Site]:
    return {each["name"]: Site(**each) for each in json.loads((folder / "sites.json").read_text())}


def segments_by_site(campus: dict[str, Any]) -> dict[str, list[dict[str, Any]]]:
    segments = defaultdict(list)
    for segment in campus["segments"]:
        segments[segment["x-gateway"]].append(segment)
    return segments


def place(campus: dict[str, Any], options: argparse.Namespace) -> list[Site]:
    addresses = {f"{campus['collector']}-{number}": host for number, host in enumerate(options.replicas, 1)}
    campus.update(addresses=addresses, gateways=[])
    ports = {first: itertools.count(FIRST_PORT) for _, first, _ in options.region}
    round_trips = {link["a"]: link["x-rtt-ms"] for link in campus["links"] if "x-rtt-ms" in link}
    placed: Counter[int] = Counter()
    shared = ["--lateness", options.lateness, "--verdicts", "none", "--token-file", options.secrets / "token",
              "--certificate", options.secrets / "gateway.pem", "--key", options.secrets / "gateway.key"]
    sites = []
    for name, segments in segments_by_site(campus).items():
        round_trip = round_trips[name]
        pairs = [pair for ms, *pair in options.region if int(ms) == round_trip]
        turn, which = divmod(placed[round_trip], len(pairs))
        placed[round_trip] += 1
        pair = pairs[which]
        free_ports = ports[pair[0]]
        site = Site(name, round_trip, pair[::-1] if turn // 2 % 2 else pair, pair[turn % 2], next(free_ports),
                    segments[0]["x-loggers"], [])
        for relay in sorted({relay for segment in segments for relay in segment["relays"]}):
            addresses[relay] = f"{site.relays_host}:{next(free_ports)}"
        own = ["--influx", f"0.0.0.0:{site.port}", "--copy-address", next(free_ports)]
        campus["gateways"].append({"name": name, "hosts": site.hosts, "options": list(map(str, own + shared)),
                                   "segments": [segment["name"] for segment in segments]})
        sites.append(site)
    for port, relay in enumerate([each for each in campus["relays"] if each not in addresses], FIRST_PORT):
        addresses[relay] = f"{options.hubs[port % len(options.hubs)]}:{port}"
    return sites


def draw_outages(sites: list[Site], options: argparse.Namespace) -> None:
    victims = itertools.cycle(random.sample(sites, len(sites)))
    for site in itertools.islice(victims, round(options.throughout * len(sites))):
        site.outages.append((0, options.seconds))
    for site in itertools.islice(victims, round(0.09 * len(sites))):
        site.outages.append((options.storm[0], options.storm[1]))
    for start in range(options.calm, options.seconds, 10):
        next(victims).outages.append((start, min(start + random.randint(5, 60), options.seconds)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("portfolio", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--replicas", nargs="+", required=True)
    parser.add_argument("--hubs", nargs="+", required=True)
    parser.add_argument("--region", nargs=3, action="append", required=True, metavar=("MS", "HOST", "HOST"),
                        help="a round trip and two machines; the portfolio has 12, 40, 120 and 600 ms")
    parser.add_argument("--secrets", type=Path, required=True)
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--storm", type=int, nargs=2, required=True, metavar=("START", "END"))
    parser.add_argument("--calm", type=int, default=10, help="the second of the first single outage")
    parser.add_argument("--throughout", type=float, default=0.01, help="the share of sites that stays away")
    parser.add_argument("--lateness", type=int, default=150, help="no row is complete for this long at first")
    options = parser.parse_args()
    campus = json.loads(options.portfolio.read_text())
    sites = place(campus, options)
    draw_outages(sites, options)
    (options.folder / "campus.json").write_text(json.dumps(campus))
    (options.folder / "sites.json").write_text(json.dumps([asdict(site) for site in sites]))


if __name__ == "__main__":
    main()
