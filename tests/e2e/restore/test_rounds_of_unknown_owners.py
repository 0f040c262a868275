"""A restore undoes a change of hands that another directory made. No tenant reads the other's rounds."""
import re
import shutil
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from api_calls import request
from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, Gateway, readable
from gateway_steps import serving
from harness import Cluster, Json, wait_until
from site_steps import apply, await_round, campus_of, open_gate, put
from tenant_rooms import ask, bearer, totals


def let_to(tenant: str, group_by: list[str]) -> Json:
    campus = campus_of({"s": ["room"], "idle": ["former", "next"]}, 200, group_by=group_by)
    campus["segments"][0]["tags"] = {"tenant": tenant}
    for sensor in campus["segments"][1]["sensors"]:  # A token needs a sensor with its tag.
        sensor["tags"]["tenant"] = sensor["name"]
    return campus


def sum_of(site: Cluster, token: dict[str, str], query: str) -> float:
    return sum(total for _, _, total in totals(site, token, query))


@pytest.mark.parametrize("loses_disk, has_the_edit, group_by", [
    (True, False, ["id"]), (True, True, ["id"]), (False, False, ["id"]), (True, True, ["id", "tenant"])])
def test_tokens_are_refused_the_rounds_since_the_backup_until_the_operator_vouches(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, loses_disk: bool, has_the_edit: bool,
        group_by: list[str]) -> None:
    def report(value: int, count: int) -> int:
        first = await_round(site, 3)
        put(gateway, room=value)
        wait_until(lambda: readable(site) == count, "the reading")
        await_round(site, 2)
        return first

    site = clusters.up(let_to("former", group_by), "--replicas", 1)
    other = replace(site, dir=tmp_path / "other")
    shutil.copytree(site.dir, other.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    former, following = bearer(site, "former"), bearer(site, "next")
    site.run("backup", tmp_path / "backup")
    report(1, 1)
    apply(other, let_to("next", group_by))
    if has_the_edit:
        shutil.copy(other.dir / "campus.numbered", site.dir)
    gateway.logged("version 2")
    of_next = report(10, 2)
    restore(site, tmp_path / "backup", loses_disk)
    if not loses_disk:
        wait_until(lambda: "undone an edit" in site.run("token", "resume", check=False).stderr, "a refusal")
    apply(site, let_to("next", group_by))
    gateway.logged("They are sent again")
    if loses_disk:
        open_gate(site)
    wait_until(lambda: readable(site) == 2, "the readings to count again", 60)
    report(100, 3)

    told = re.search(r"from round (\d+) .* to before round (\d+) ", site.run("token", "resume").stderr)
    assert told and int(told[1]) <= of_next < int(told[2])
    named = f"from round {told[1]} to before round {told[2]},"
    for token in former, following:
        for path in "results?from=0", "results?last=1h&window=all", f"rounds/{of_next}/missing":
            assert named in ask(site, path, token)["error"]
        with request(f"{site.api_urls()[0]}/v1/events?from={of_next}", token) as stream:
            assert stream.status == 400
        latest = ask(site, "latest", token)
        assert "error" not in latest and "10.00" not in {row["sum"] for row in latest["results"]}
    # With the whole lost log, the rounds before its first edit are known.
    assert (sum_of(site, former, f"to={told[1]}"), sum_of(site, following, f"to={told[1]}")) == (
        0 if loses_disk else 1, 0)
    assert (sum_of(site, former, f"from={told[2]}"), sum_of(site, following, f"from={told[2]}")) == (0, 100)
    assert sum_of(site, following, "") == 100 and named in ask(site, "results", following)["hint"]

    site.run("token", "vouch", "--from", of_next)
    assert f"to before round {of_next}," in ask(site, "results?from=0", following)["error"]
    assert sum_of(site, following, f"from={of_next}") == (110 if has_the_edit else 100)
