"""Every reader sees a repeat once, before its round is sealed and after."""
import json
from contextlib import ExitStack
from pathlib import Path

from api_calls import get_json
from clusters import Clusters
from gateway_harness import final_below, spawn
from harness import GROVE, Cluster, Json, wait_until
from held_sensors import RANGED, await_repeats, serving
from site_steps import await_round, campus_of, present, put


def check_ten_rounds(site: Cluster, first: int) -> None:
    def rows(*options: object) -> list[tuple[int, str, str]]:
        found = site.results("--from", first, "--to", first + 10, *options)
        return [(row["count"], row["sum"], row["max_sensor"]) for row in found]

    assert rows("--group-by", "") == [(2, "100.00", "hot")] * 10
    assert rows("--group-by", "", "--window", "all") == [(20, "1000.00", "hot")]
    assert rows("--top", 1, "--lowest") == [(10, "100.00", "cold")]
    missing = get_json(f"{site.api_urls()[0]}/v1/rounds/{first + 5}/missing")
    assert [one["sensor"] for one in missing["missing"]] == ["dead"] and "unnamed" not in missing


def test_repeats_count_once_through_restarts_and_the_seal(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["hot", "cold", "dead"]}, 100, RANGED), 300)

    def check_through_restart() -> None:
        check_ten_rounds(site, first)
        site.down()
        site.up()
        check_ten_rounds(site, first)

    put(gateway, hot=90, cold=10)
    first = present(site) + 1
    await_repeats(site, 2, first + 10)
    check_through_restart()
    assert final_below(site) <= first
    gateway.hand_over()
    wait_until(lambda: final_below(site) >= first + 10, "final rounds")
    check_through_restart()


def test_a_repeated_sensor_is_streamed_and_not_silent(clusters: Clusters, cleanup: ExitStack,
                                                      tmp_path: Path) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100, RANGED), 300)
    stream = tmp_path / "stream"
    spawn(cleanup, [GROVE, "results", "--dir", site.dir, "--format", "jsonl", "--follow"],
          cleanup.enter_context(stream.open("w")))
    for value in (1, 2, 3):
        put(gateway, x=value)
        await_round(site, 10)
    later = await_round(site, 115)
    sensor: Json = json.loads(site.run("sensors", "--format", "json").stdout)["sensors"][0]
    assert sensor["value"] == "3.00" and sensor["round"] > later - 115
    assert site.status()["sensors"]["silent"]["names"] == []
    rows = [json.loads(line) for line in stream.read_text().split("\n")[:-1]]
    assert {row["round"] for row in rows if row["mean"] == 3} >= set(range(later - 110, later - 50))
