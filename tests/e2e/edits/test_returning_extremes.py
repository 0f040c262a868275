"""A held sensor that is removed and returns has the extremes of the values that count."""
import random
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from site_steps import apply, campus_of, pause


def test_late_values_leave_no_false_minimum(cleanup: ExitStack, clusters: Clusters) -> None:
    metric = {"hold_s": 6, "extremes": True}
    names = [f"h{index}" for index in range(8)]
    whole = campus_of({"s": ["stays", *names]}, 100, metric)
    site = clusters.up(whole, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 4, segment="s").ready()
    chance, start = random.Random(1), now_ms()
    flushed = dict.fromkeys(names, start)

    def flush_for(seconds: float) -> None:
        for _ in range(round(seconds / 0.1)):
            pause(0.1)
            name = chance.choice(names)
            stamps = range(flushed[name], now_ms(), 100)
            flushed[name] += 100 * len(stamps)
            gateway.write(*(f"{name} value={(stamp - start) // 100 % 100} {stamp}" for stamp in stamps
                            if chance.random() < 0.8))

    for absence_s in 0.1, 0.2, 0.3, 0.4, 0.2, 0.3:
        flush_for(2)
        apply(site, campus_of({"s": ["stays"]}, 100, metric))
        flush_for(absence_s)
        apply(site, whole)
    flush_for(2)
    gateway.hand_over()
    rows = [row for row in site.results("--final") if row["count"]]
    assert rows
    assert [row for row in rows if not float(row["min"]) == float(row["max"]) == row["mean"]] == []
