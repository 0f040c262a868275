"""Edits of held sensors, and the final rows around them."""
from gateway_harness import Gateway, now_ms, round_at
from harness import Cluster, Json, wait_until
from held_sensors import await_repeats
from site_steps import apply, campus_of, final_rows, put

FLUSHED = list(range(50, 60))


def on_floor(floor: int, metric: Json) -> Json:
    campus = campus_of({"s": ["x"]}, 100, {"error_codes": [-1], **metric}, group_by=["floor"])
    campus["segments"][0]["sensors"][0]["tags"] = {"floor": str(floor)}
    return campus


def repeat_ten_rounds(site: Cluster, gateway: Gateway) -> int:
    """Returns a time in the first of them."""
    put(gateway, x=1)
    start = now_ms() + 200
    await_repeats(site, 1, round_at(site, start) + 10)
    return start


def edit(site: Cluster, gateway: Gateway, campus: Json) -> None:
    grants = gateway.log_file.read_text().count("granted")
    apply(site, campus)
    wait_until(lambda: gateway.log_file.read_text().count("granted") > grants, "the next lease", 60)


def flush(gateway: Gateway, start: int) -> None:
    for step, value in enumerate(FLUSHED):
        assert gateway.write(f"x value={value} {start + 100 * step}") == 204


def ten_final_rows(site: Cluster, gateway: Gateway, start: int) -> list[Json]:
    gateway.hand_over()
    first = round_at(site, start)
    return final_rows(site, first, first + 10)


def assert_flushed(rows: list[Json], metric: Json) -> None:
    assert [(row["count"], row["mean"]) for row in rows] == [(1, value) for value in FLUSHED]
    if metric.get("extremes"):
        assert [(float(row["min"]), float(row["max"])) for row in rows] == list(zip(FLUSHED, FLUSHED))
