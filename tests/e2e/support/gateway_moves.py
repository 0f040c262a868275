"""Deployments in which an edit gives a segment to another gateway."""
import shutil
from contextlib import ExitStack
from dataclasses import replace

from clusters import Clusters, Machines
from gateway_harness import HTTP, Gateway, round_at
from harness import Cluster, Json, wait_until, with_addresses
from site_steps import await_round, campus_of, final_rows, put

AWAITS = "waiting for the gateway that the campus names"


def with_held_sensor(segments: dict[str, list[str]], gateways: dict[str, list[str]]) -> Json:
    campus = with_addresses(campus_of(segments))
    campus["segments"][0]["sensors"][0]["hold_s"] = 3600
    return {**campus, "gateways": entries(gateways)}


def entries(gateways: dict[str, list[str]]) -> list[Json]:
    return [{"name": name, "host": name, "segments": segments, "options": []}
            for name, segments in gateways.items()]


def start(clusters: Clusters, machines: Machines, campus: Json) -> Cluster:
    site = clusters.prepare(campus)
    site.run("init", site.campus_file)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replicas")
    return site


def gateway_of(cleanup: ExitStack, site: Cluster, name: str, *segments: str) -> Gateway:
    own = replace(site, dir=site.dir.with_name(name))
    if not own.dir.exists():
        shutil.copytree(site.dir, own.dir)
    return Gateway(cleanup, own, *segments[1:], *HTTP, "--lateness", 600, "--spool", own.dir / "spool",
                   name=name, segment=segments[0])


def check_handover(site: Cluster, successor: Gateway, first: int, late_ms: int) -> None:
    """The rounds are still open, and the value is still held."""
    successor.logged("serving")
    wait_until(lambda: successor.write(f"slow value=9 {late_ms}") != 503, "the successor", 60)
    last = await_round(site, 5)
    successor.hand_over()
    rows = final_rows(site, first, last)
    assert [row["round"] for row in rows if row["group"]["id"] == "slow"] == [round_at(site, late_ms)]
    assert [row["round"] for row in rows if row["group"]["id"] == "held"] == list(range(first, last))


def check_move(site: Cluster, successor: Gateway, line: str) -> None:
    """The line has been acknowledged before the move, and is sent again."""
    await_round(site, 12)
    put(successor, slow=2)
    successor.write(line)
    last = await_round(site, 1)
    successor.hand_over()
    assert [(row["count"], row["mean"]) for row in site.results("--to", last) if row["count"]] == [
        (1, 1), (1, 2)]
