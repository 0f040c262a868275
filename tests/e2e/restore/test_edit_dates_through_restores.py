"""An edit that a restore has undone comes back with its date."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, QUICK, Gateway, final_below, readable
from gateway_steps import serving
from grove_client import Sender
from harness import Cluster, Json, wait_until
from plain_restores import restore_and_wait
from second_hosts import host
from site_steps import apply, await_round, campus_of, open_gate, pause, present, put, retire_unheard
from tenant_rooms import bearer, totals


@pytest.mark.parametrize("lacks_records", [False, True])
@pytest.mark.parametrize("group_by", [["id"], ["id", "tenant"]])
def test_each_tenant_reads_only_their_own_time_again(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                                     group_by: list[str], lacks_records: bool) -> None:
    def edit_unrecorded(tenant: str) -> None:
        """As one from over 100 edits ago. It adds a sensor."""
        idle.append(f"idle-{tenant}")
        apply(site, let_to(tenant))
        unrecorded.append(max((site.dir / "edits").iterdir()))

    def let_to(tenant: str) -> Json:
        campus = campus_of({"a": ["x"], "idle": idle}, 200, group_by=group_by)
        for sensor in campus["segments"][1]["sensors"]:  # A token needs a sensor with its tag.
            sensor["tags"]["tenant"] = sensor["name"]
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    def sums() -> list[float]:
        wait_until(lambda: readable(site) == 3, "the readings")
        return [sum(total for _, _, total in totals(site, bearer(site, tenant))) for tenant in tenants]

    tenants = "first", "second", "third"
    idle = list(tenants)
    unrecorded: list[Path] = []
    site = clusters.up(let_to(tenants[0]), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    site.run("backup", tmp_path / "backup")
    for version, tenant in enumerate(tenants, 1):
        if version > 1:
            apply(site, let_to(tenant))
            gateway.logged(f"version {version + len(unrecorded)}")
        await_round(site, 3)
        put(gateway, x=10 * version)
        wait_until(lambda: readable(site) == version, "the reading")
        if lacks_records:
            edit_unrecorded(tenant)
    for record in unrecorded:
        record.unlink()
    site.fault("wipe", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.run("start", "collector-1")
    apply(site, let_to(tenants[-1]))
    gateway.logged("They are sent again")  # Until it has reported, the status asks only about idle sensors.
    open_gate(site)
    site.run("token", "vouch")
    assert sums() == [10, 20, 30]


def test_a_restore_gives_no_rounds_to_the_past_tenant(cleanup: ExitStack, clusters: Clusters,
                                                      tmp_path: Path) -> None:
    def let_to(tenant: str) -> Json:
        campus = campus_of({"a": ["x"]}, 200)
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    def await_reading() -> None:
        wait_until(lambda: any(row["sum"] == "11.00" for row in site.results("--final")), "the reading")

    site = clusters.up(let_to("acme"), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="a"))
    acme = bearer(site, "acme")
    site.run("backup", tmp_path / "backup")
    apply(site, let_to("beta"))
    await_round(site, 10)
    put(gateway, x=11)
    await_reading()
    site.fault("wipe", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.run("start", "collector-1")
    apply(site, let_to("beta"))
    open_gate(site)
    await_reading()
    site.run("token", "resume")
    site.run("token", "vouch")
    assert (1, 1, 11) not in totals(site, acme)


def test_a_removed_sensor_is_not_expected_again_after_a_restore(cleanup: ExitStack, clusters: Clusters,
                                                                tmp_path: Path) -> None:
    def expected() -> int:
        wait_until(lambda: final_below(site) >= last, "the rounds to be final", 50)
        return sum(row["expected"] for row in site.results("--from", first, "--to", last))

    site = clusters.up(campus_of({"s": ["gone", "x"]}, 200), "--replicas", 1)
    gateway = serving(host(cleanup, site, "gateway", "s"))
    put(gateway, gone=1, x=1)
    site.run("backup", tmp_path / "backup")
    apply(site, campus_of({"s": ["x", "added"]}, 200))
    first = await_round(site, 5)
    put(gateway, x=1, added=1)
    last = await_round(site, 10)
    put(gateway, x=1, added=1)
    before = expected()
    restore_and_wait(site, tmp_path / "backup")
    pause(5)
    site.run("apply", site.campus_file)
    assert expected() == before


def x_let_to(tenant: str, *group_by: str) -> Json:
    campus = campus_of({"a": ["x"], "b": ["k"]}, 200, group_by=["id", *group_by])
    for segment, name in zip(campus["segments"], (tenant, "other")):
        segment["tags"] = {"tenant": name}
    return campus


def tenants_of(site: Cluster, sensor: str, number: int) -> list[str]:
    rows = site.results("--tag", f"id={sensor}", "--from", number, "--to", number + 1)
    return [row["group"]["tenant"] for row in rows if row["count"]]


def test_a_sender_that_runs_on_takes_no_edits_date(clusters: Clusters, tmp_path: Path) -> None:
    def send(sensor: str, number: int) -> None:
        with Sender(site.dir, [sensor]) as sender:
            sender.send(number, [1])

    site = clusters.up(x_let_to("former", "tenant"), "--replicas", 1)
    send("x", present(site))
    site.run("backup", tmp_path / "backup")
    apply(site, x_let_to("next", "tenant"))
    own = await_round(site, 5)
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    site.first_status()
    later = await_round(site, 10)
    send("k", later)
    assert tenants_of(site, "k", later) == ["other"]
    apply(site, x_let_to("next", "tenant"))
    send("x", own)
    assert tenants_of(site, "x", own) == ["next"]


@pytest.mark.parametrize("loses_disk", [False, True])
def test_nor_does_it_under_an_old_bundle(clusters: Clusters, tmp_path: Path, loses_disk: bool) -> None:
    def let_to(tenant: str) -> Json:
        """Rounds stay open for the idle sensor."""
        campus = x_let_to(tenant, "tenant")
        sensors = campus["segments"][1]["sensors"]
        sensors.append({**sensors[0], "name": "idle", "tags": {"id": "idle"}})
        return campus

    site = clusters.up(let_to("former"), "--replicas", 1)
    installed = site.dir / "replicas/1/campus.numbered"
    old_campus = installed.read_bytes()
    with Sender(site.dir, ["k"]) as sender:
        first = present(site)
        site.send([(first, "x", 1)])
        sender.send(first, [1]).wait()
        site.run("backup", tmp_path / "backup")
        apply(site, let_to("next"))
        own = await_round(site, 5)
        installed.write_bytes(old_campus)
        restore(site, tmp_path / "backup", loses_disk)
        later = await_round(site, 10)
        sender.send(later, [1])
        wait_until(lambda: tenants_of(site, "k", later), "the reading")
        site.run("apply", site.campus_file)
        retire_unheard(site)
    assert site.send([(own, "x", 1)]) == {(own, "x"): "saved"}
    assert tenants_of(site, "x", own) == ["next"]


def test_no_tenant_reads_the_rounds_around_an_edit_that_has_no_date(cleanup: ExitStack, clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    def sum_for(token: dict[str, str]) -> float:
        return sum(total for _, _, total in totals(site, token))

    def report(value: int, count: int) -> None:
        await_round(site, 3)
        put(gateway, x=value)
        wait_until(lambda: readable(site) == count, "the reading")
        await_round(site, 3)

    site = clusters.up(x_let_to("former"), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    former = bearer(site, "former")
    site.run("backup", tmp_path / "backup")
    report(1, 1)
    apply(site, x_let_to("next"))
    (site.dir / "edits/2").unlink()
    report(10, 2)
    restore(site, tmp_path / "backup", loses_disk=True)
    site.run("apply", site.campus_file)
    gateway.logged("They are sent again")
    open_gate(site)
    report(100, 3)
    site.run("token", "resume")
    assert (sum_for(former), sum_for(bearer(site, "next"))) == (0, 100)


def test_an_edit_from_before_a_bootstrap_keeps_no_round_number(clusters: Clusters) -> None:
    site = clusters.up(x_let_to("former", "tenant"), "--replicas", 1)
    installed = site.dir / "replicas/1/campus.numbered"
    old_campus = installed.read_bytes()
    site.send([(1000, "x", 1), (1000, "k", 1)], "--replay")
    apply(site, x_let_to("next", "tenant"))
    site.fault("wipe", "collector-1")
    installed.write_bytes(old_campus)
    site.run("bootstrap", "collector-1")
    site.fault("start", "collector-1")
    wait_until(lambda: site.run("apply", site.campus_file, check=False).returncode == 0, "the edit")
    number = present(site) + 5
    assert site.send([(number, "x", 1)]) == {(number, "x"): "saved"}
    assert tenants_of(site, "x", number) == ["next"]
