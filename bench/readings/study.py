#!/usr/bin/python3
"""Prints the bits that a reading takes with each predictor and coder that was considered for segments.

    study.py MOTES_CSV HOUSE_EXPORT_CSV

Sizes are counted, not written. build/bench/readings_bench runs the coding that was chosen.
"""
import csv
import sys
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

Table = NDArray[np.int64]  # A row for each round, a column for each sensor.

SENSORS = 128
ROUNDS = 4096
BLOCK = 32


def replayed(series: list[list[float]], random: np.random.Generator) -> Table:
    """Each sensor replays one series from its own place, forwards and then backwards."""
    loops = [np.rint(np.array(values + values[::-1]) * 100).astype(np.int64) for values in series]
    return np.stack([loop.take(np.arange(ROUNDS) + random.integers(len(loop)), mode="wrap")
                     for loop in (loops[sensor % len(loops)] for sensor in range(SENSORS))], axis=1)


def house_series(path: str) -> list[list[float]]:
    with open(path) as file:
        rows = list(csv.DictReader(file))
    return [[float(row[f"{kind}{room}"]) for row in rows] for kind in ("T", "RH_") for room in range(1, 10)]


def loads(motes_path: str, house_path: str) -> dict[str, Table]:
    random = np.random.default_rng(1)
    motes: dict[str, list[float]] = {}
    with open(motes_path) as file:
        for row in csv.DictReader(file):
            motes.setdefault(row["sensor"], []).append(float(row["value"]))
    swing = 165 * np.sin(np.arange(ROUNDS)[:, None] * 2 * np.pi / 24_000)
    room = random.uniform(0.36, 0.40, SENSORS) * 16_500 + swing + random.integers(-7, 8, (ROUNDS, SENSORS))
    return {"room": room.astype(np.int64),
            "motes": replayed(list(motes.values()), random),
            "house": replayed(house_series(house_path), random)}


def zigzag(residuals: Table) -> Table:
    return (residuals << 1) ^ (residuals >> 63)


def width(values: Table) -> Table:
    return np.frexp(values)[1].astype(np.int64)


def previous(values: Table) -> Table:
    return zigzag(np.diff(values, axis=0, prepend=values[:1]))


def linear(values: Table) -> Table:
    return zigzag(np.diff(values, 2, axis=0, prepend=values[[0, 0]]))


def smoothed(values: Table) -> Table:
    level, residuals = values[0].copy(), np.empty_like(values)
    for index, row in enumerate(values):
        residuals[index] = row - level
        level += (residuals[index] + 2) >> 2
    return zigzag(residuals)


def recent_error(residuals: Table) -> Table:
    """Sixteen times the recent mean, as it stood when each round's block began."""
    error, errors = np.zeros_like(residuals[0]), np.empty_like(residuals)
    for index, row in enumerate(residuals):
        if index % BLOCK == 0:
            errors[index:index + BLOCK] = error
        error += np.minimum(row, error + 16) - (error >> 4)
    return errors


def best_of(*predictors: Callable[[Table], Table]) -> Callable[[Table], Table]:
    def predict(values: Table) -> Table:
        residuals = [predictor(values) for predictor in predictors]
        chosen: Table = np.choose(np.argmin([recent_error(each) for each in residuals], axis=0), residuals)
        return chosen
    return predict


def order_of(residuals: Table) -> Table:
    error = recent_error(residuals)
    return width(error // 32 + error // 128)


def entropy(residuals: Table) -> float:
    shares = [np.unique(column, return_counts=True)[1] / ROUNDS for column in residuals.T]
    return float(np.mean([-(share * np.log2(share)).sum() for share in shares]))


def packed_by_round(residuals: Table) -> float:
    return float(width(residuals.reshape(ROUNDS, -1, 16).max(axis=2)).mean() + 4 / 16)


def packed_by_sensor(residuals: Table) -> float:
    return float(width(residuals.reshape(-1, 16, SENSORS).max(axis=1)).mean() + 4 / 16)


def rice(residuals: Table) -> float:
    order = order_of(residuals)
    return float(np.where(residuals >> order < 12, (residuals >> order) + 1 + order, 12 + 15).mean())


def exp_golomb(residuals: Table) -> float:
    order = order_of(residuals)
    excess = width(residuals >> order)
    return float((excess + 1 + order + np.maximum(excess - 1, 0)).mean())


PREDICTORS = {"previous": previous, "linear": linear, "smoothed": smoothed,
              "previous or smoothed": best_of(previous, smoothed),
              "any of the three": best_of(previous, smoothed, linear)}
CODERS = {"entropy": entropy, "16 sensors packed": packed_by_round, "16 rounds packed": packed_by_sensor,
          "Rice": rice, "Exp-Golomb": exp_golomb}


def main() -> None:
    print("| values | predictor |", " | ".join(CODERS), "|")
    print("| --- " * (len(CODERS) + 2) + "|")
    for load, values in loads(*sys.argv[1:]).items():
        for name, predict in PREDICTORS.items():
            residuals = predict(values)
            print(f"| {load} | {name} |", *(f"{code(residuals):.2f} |" for code in CODERS.values()))


if __name__ == "__main__":
    main()
