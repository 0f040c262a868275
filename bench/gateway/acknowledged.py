#!/usr/bin/python3
"""Feeds gateways on other machines while you cause faults, and checks the results against the 204s.

  acknowledged.py send campus.json sent.jsonl --origin-us N --seconds 600 \\
      --token-file token --authority gateway.pem HOST:PORT...
  grove results --dir run --final --format jsonl > results.jsonl    # once all rounds are final
  acknowledged.py check sent.jsonl results.jsonl

N is `campus.origin_unix_us` of `grove status --json`. A request is repeated until it is answered, and never
after that, so a reading that is lost after its 204 stays lost. Some readings are skipped, and some are late.
"""

import argparse
import http.client
import json
import random
import re
import ssl
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

SKIPPED, LATE, MOST_ROUNDS_LATE = 0.03, 0.05, 20
MOST_ROUNDS_A_REQUEST = 50
LEAD_US = 2_000_000


@dataclass(frozen=True)
class Sensor:
    name: str
    series: str
    values: range  # In hundredths.


def series_name(metric: str, group: dict[str, str]) -> str:
    return " ".join([metric, *(group[tag] for tag in sorted(group))])


def sensors_by_segment(campus: dict[str, Any]) -> dict[str, list[Sensor]]:
    """For a campus of `grove generate`, whose two default metrics have a resolution of 0.01."""
    values = {each["name"]: range(each["min"] * 100, each["max"] * 100) for each in campus["metrics"]}
    return {
        segment["name"]: [
            Sensor(f"{entry['name']}.{index}",
                   series_name(entry["metric"], {tag: segment["tags"][tag] for tag in campus["group_by"]}),
                   values[entry["metric"]])
            for entry in segment["sensors"] for index in range(entry["count"])]
        for segment in campus["segments"]}


class Sender:
    """All devices behind one gateway."""

    def __init__(self, address: str, options: argparse.Namespace, campus: dict[str, Any]) -> None:
        context = ssl.create_default_context(cafile=options.authority)
        self.connection = http.client.HTTPSConnection(address, timeout=3, context=context)
        self.headers = {"Authorization": f"Token {options.token_file.read_text().strip()}"}
        self.origin_us: int = options.origin_us
        self.round_us: int = campus["round_ms"] * 1000
        self.answers: Counter[str] = Counter()
        self.sums: dict[tuple[int, str], list[int]] = defaultdict(lambda: [0, 0, 0])
        segments = re.findall(r'_spooled_readings{segment="(.*?)"}', self.request("GET", "/metrics")[1])
        sensors = sensors_by_segment(campus)
        self.sensors = [sensor for segment in sorted(set(segments) & set(sensors))
                        for sensor in sensors[segment]]

    def request(self, method: str, path: str, body: str = "") -> tuple[int, str]:
        while True:
            try:
                self.connection.request(method, path, body.encode(), self.headers)
                answer = self.connection.getresponse()
                text = answer.read().decode()
                self.answers[str(answer.status)] += 1
                if answer.status < 500:
                    return answer.status, text
            except (OSError, http.client.HTTPException) as error:
                self.answers[type(error).__name__] += 1
                self.connection.close()
            time.sleep(0.2)

    def round_now(self) -> int:
        return (time.time_ns() // 1000 - self.origin_us) // self.round_us

    def deliver(self, readings: list[tuple[int, Sensor, int]]) -> None:
        status, text = self.request("POST", "/write?precision=us", "\n".join(
            f"air,sensor={sensor.name} value={value / 100} {self.origin_us + number * self.round_us}"
            for number, sensor, value in readings))
        if status != 204:
            print(f"{time.time():.0f} {self.connection.host}: {status} {text}", file=sys.stderr, flush=True)
            return
        for number, sensor, value in readings:
            sums = self.sums[number, sensor.series]
            sums[0] += 1
            sums[1] += value
            sums[2] += value * value

    def run(self, rounds: range) -> None:
        due: dict[int, list[tuple[int, Sensor, int]]] = defaultdict(list)
        number = rounds.start
        while number < rounds.stop + MOST_ROUNDS_LATE:
            time.sleep(max(0, (self.origin_us + number * self.round_us) / 1e6 - time.time()))
            end = max(number + 1, min(self.round_now() + 1, number + MOST_ROUNDS_A_REQUEST))
            for made in range(number, min(end, rounds.stop)):
                for sensor in self.sensors:
                    if (chance := random.random()) >= SKIPPED:
                        delay = random.randint(1, MOST_ROUNDS_LATE) if chance < SKIPPED + LATE else 0
                        due[made + delay].append((made, sensor, random.choice(sensor.values)))
            if readings := [reading for at in range(number, end) for reading in due.pop(at, [])]:
                self.deliver(readings)
            number = end


def send(options: argparse.Namespace) -> None:
    campus = json.loads(options.campus.read_text())
    senders = [Sender(address, options, campus) for address in options.gateways]
    first = senders[0].round_now() + LEAD_US // senders[0].round_us
    rounds = range(first, first + options.seconds * 1000 // campus["round_ms"])
    print(f"{sum(len(sender.sensors) for sender in senders)} sensors, {rounds}", flush=True)
    with ThreadPoolExecutor(len(senders)) as pool:
        list(pool.map(Sender.run, senders, [rounds] * len(senders)))
    with options.sent.open("w") as file:
        for sender in senders:
            for key, sums in sender.sums.items():
                print(json.dumps([*key, *sums]), file=file)
    print(json.dumps(sum((sender.answers for sender in senders), Counter[str]())))


def check(options: argparse.Namespace) -> None:
    sent: dict[tuple[int, str], list[int]] = defaultdict(lambda: [0, 0, 0])
    for number, series, *sums in map(json.loads, options.sent.open()):
        sent[number, series] = [a + b for a, b in zip(sent[number, series], sums)]
    all_right = True
    for file in options.results:
        rows = [row for row in map(json.loads, file.open()) if row["status"] == "final" and row["count"]]
        final = {(row["round"], series_name(row["metric"], row["group"])):
                 [row["count"], Decimal(row["sum"]) * 100, Decimal(row["sum_squares"]) * 10_000]
                 for row in rows}
        wrong = sorted(key for key in sent.keys() | final.keys() if sent.get(key) != final.get(key))
        in_order = len(final) == len(rows) and all(a["round"] <= b["round"] for a, b in zip(rows, rows[1:]))
        print(f"{file}: {sum(sums[0] for sums in sent.values())} readings acknowledged, "
              f"{sum(row['count'] for row in rows)} final, {len(wrong)} of {len(sent)} rows wrong, "
              f"{'in' if in_order else 'OUT OF'} order")
        for key in wrong[:5]:
            print(f"  {key}: acknowledged {sent.get(key)}, final {final.get(key)}")
        all_right &= in_order and not wrong
    sys.exit(not all_right)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    sending = commands.add_parser("send")
    sending.set_defaults(run=send)
    sending.add_argument("campus", type=Path)
    sending.add_argument("sent", type=Path, help="where to write the sums of what was acknowledged")
    sending.add_argument("gateways", nargs="+")
    sending.add_argument("--origin-us", type=int, required=True)
    sending.add_argument("--seconds", type=int, default=60)
    sending.add_argument("--token-file", type=Path, required=True)
    sending.add_argument("--authority", required=True, help="signs the gateways' certificates")
    checking = commands.add_parser("check")
    checking.set_defaults(run=check)
    checking.add_argument("sent", type=Path)
    checking.add_argument("results", type=Path, nargs="+")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
