"""The campus of the `site` run, whose results show every single reading.

A series has one sensor from each segment, and each of those has its own digit of the sum. So a row can be
taken apart, and its count and its sum of squares prove that nothing in it counts twice.
"""
from dataclasses import dataclass
from typing import Optional

from campus_model import Json, demand
from door_record import scramble

SEGMENTS = ("a-0", "a-1", "b-0", "b-1")  # Each building has a gateway, a standby and a broker.
METERS_HOST = "127.0.0.2"  # No outgoing connection takes their ports there before they listen.
BASE = 32
ROUND_MS = 100
HOLD_ROUNDS = 20
Digits = list[int]  # By segment. 0 is no reading.


@dataclass
class Habit:
    door: str
    metrics: tuple[str, ...]  # Of its sensors.
    flush_s: float = 0
    share: float = 1  # Of the rounds, in which it measures.


PLAIN, HELD = ("plain", "plain-extremes"), ("held", "held-extremes")
HABITS = {
    "punctual": Habit("http", 4 * PLAIN), "second": Habit("http", 2 * PLAIN, 1),
    "slow": Habit("http", 2 * PLAIN, 10), "tardy": Habit("http", PLAIN, 25, 0.1),
    "held": Habit("http", HELD, 0, 0.1), "held-second": Habit("http", HELD, 1, 0.2),
    "held-slow": Habit("http", HELD, 10, 0.1), "mover": Habit("http", PLAIN[:1]),
    "mqtt": Habit("mqtt", 2 * PLAIN, 1), "held-mqtt": Habit("mqtt", HELD, 1, 0.15),
    "node": Habit("sparkplug", ("plain", "held")), "meter": Habit("modbus", PLAIN)}


def device_name(segment: int, habit: str) -> str:
    """Sparkplug's names start with the group."""
    return f"{'site.' if HABITS[habit].door == 'sparkplug' else ''}{SEGMENTS[segment]}-{habit}"


def habit_of(device: str) -> Habit:
    return HABITS[device.split("-", 2)[2]]


def digit(sensor: int, number: int) -> int:
    return 1 + scramble(scramble(sensor + 1) + number * 0x2545F491) % (BASE - 1)


def value(segment: int, sensor: int, number: int) -> int:
    return int(digit(sensor, number) * BASE**segment)


def digits_of(row: Json) -> Digits:
    digits = [int(row["sum"]) // BASE**place % BASE for place in range(len(SEGMENTS))]
    values = [one * BASE**place for place, one in enumerate(digits) if one]
    demand((row["count"], int(row["sum"]), int(row["sum_squares"])) == (
        len(values), sum(values), sum(one**2 for one in values)), f"wrong-sums no readings give {row}")
    return digits


def extremes_of(row: Json) -> Optional[list[object]]:
    return [row[name] for name in ("min", "min_sensor", "max", "max_sensor")] if "min" in row else None


def site_campus(scale: float, modbus_ports: list[int]) -> Json:
    def entry(segment: int, name: str, index: int) -> Json:
        tags = {"id": f"{name}.{index}"}
        if HABITS[name].door == "modbus":
            tags |= {"modbus_host": f"{METERS_HOST}:{modbus_ports[segment // 2]}", "modbus_type": "uint32",
                     "modbus_unit_id": str(segment + 1), "modbus_register": f"holding:{2 * index}",
                     "modbus_poll_s": "0.3"}
        return {"name": f"{device_name(segment, name)}.{index}", "metric": HABITS[name].metrics[index],
                "tags": tags}

    relays = [f"relay-{name}" for name in SEGMENTS]
    links = [(relay, core) for relay in relays for core in ("core-0", "core-1")]
    links += [("core-0", "collector"), ("core-1", "collector")]
    return {
        "round_ms": ROUND_MS, "grace_s": 5 * scale, "outage_s": 15 * scale, "group_by": ["id"],
        "metrics": [{"name": name, "min": 0, "max": BASE**len(SEGMENTS), "resolution": 1,
                     "extremes": "extremes" in name, "hold_s": HOLD_ROUNDS * ROUND_MS / 1000 * (name in HELD)}
                    for name in PLAIN + HELD],
        "collector": "collector", "relays": [*relays, "core-0", "core-1"],
        "links": [{"a": a, "b": b, "mbps": 2} for a, b in links],
        "segments": [{"name": name, "relays": [relays[segment], relays[segment ^ 1]], "mbps": 2,
                      "tags": {"building": name[0]},
                      "sensors": [entry(segment, habit, index) for habit in HABITS
                                  for index in range(len(HABITS[habit].metrics))]}
                     for segment, name in enumerate(SEGMENTS)]}
