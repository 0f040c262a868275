"""Files of a spool that are damaged, lost or put back by hand."""
import json
import random
import re
import shutil
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms, readable
from harness import Cluster, wait_until
from mqtt_steps import values
from site_steps import apply, campus_of, end, put


def harm(spool: Path, how: str) -> None:
    records = max((spool / "journal").glob("*.records"))
    content = bytearray(records.read_bytes().rstrip(b"\0"))
    if how == "a flipped bit":
        content[len(content) // 2] ^= 1
        records.write_bytes(content)
    elif how == "half of the records":
        records.write_bytes(content[:len(content) // 2])
    elif how == "empty files":
        for file in (spool / "journal").iterdir():
            file.write_bytes(b"")
    elif how == "no journal":
        shutil.rmtree(spool / "journal")
    else:
        for file in [records] if how == "no records" else [spool / "host", spool / "host.2"]:
            file.unlink()


@pytest.mark.parametrize("how", ["a flipped bit", "half of the records", "empty files", "no journal",
                                 "no records", "no host"])
def test_a_damaged_sole_spool_stops_its_gateway(clusters: Clusters, cleanup: ExitStack, tmp_path: Path,
                                                how: str) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    spool = tmp_path / "spool"
    gateway = Gateway(cleanup, site, *HTTP, "--spool", spool, segment="s").ready()
    put(gateway, x=1)
    gateway.crash()
    harm(spool, how)
    for _ in range(2):
        gateway.start()
        assert gateway.process.wait(30) == 1
        gateway.logged("is damaged|is older than")
        assert "serving" not in gateway.log_file.read_text()


def test_many_damaged_records_at_the_end_do_not_pass_for_a_torn_one(clusters: Clusters, cleanup: ExitStack,
                                                                    tmp_path: Path) -> None:
    names = [f"n{index}" for index in range(100)]
    site = clusters.up(campus_of({"s": names}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "spool", segment="s").ready()
    site.fault("kill", "r-s")
    for name in names:
        put(gateway, **{name: 1})
    end(gateway)
    records = max(tmp_path.glob("spool/journal/*.records"))
    content = records.read_bytes()
    records.write_bytes(content.rstrip(b"\0")[:-2048].ljust(len(content), b"\0"))
    site.fault("start", "r-s")
    gateway.start()
    assert gateway.process.wait(30) == 1
    gateway.logged("is damaged")


def with_long_journal(clusters: Clusters, cleanup: ExitStack, spool: Path,
                      delivers: bool) -> tuple[Cluster, Gateway, str]:
    """Also returns its first line. Beside the spool is a backup from before that."""
    campus = campus_of({"s": ["x"]}, 10, {"max": 2**52, "resolution": 1})
    campus["segments"][0]["sensors"].append({"name": "n", "count": 1000, "metric": "t", "tags": {"id": "n"}})
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--spool", spool, "--verdicts", "none", segment="s").ready()
    site.run("backup", spool.with_name("backup"))
    if not delivers:
        site.fault("kill", "r-s")
    first_ms = unix_ms = now_ms() + 1000
    line = f"x value=20 {first_ms}"
    assert gateway.write(line) == 204
    while len(list(spool.glob("journal/*.records"))) < 3:
        unix_ms += 10
        assert gateway.write(*(f"n.{n} value={random.getrandbits(52)} {unix_ms}" for n in range(1000))) == 204
    # The newest file may have been begun by a record that nothing depends on yet.
    assert gateway.write(f"n.0 value=1 {unix_ms + 10}") == 204
    return site, gateway, line


def expect_resend_to_count_once(site: Cluster, gateway: Gateway, line: str) -> None:
    gateway.start()
    assert gateway.ready().write(line) == 204
    wait_until(lambda: gateway.metric("spooled_readings") == 0, "the spool to empty", 90)
    assert [row["count"] for row in site.results("--tag", "id=x", "--window", "all")] == [1]


def test_damage_among_delivered_readings_costs_no_other(clusters: Clusters, cleanup: ExitStack,
                                                        tmp_path: Path) -> None:
    site, gateway, line = with_long_journal(clusters, cleanup, tmp_path / "spool", True)
    wait_until(lambda: gateway.metric("spooled_readings") == 0, "the spool to empty", 90)
    delivered = readable(site)
    site.fault("kill", "r-s")
    assert gateway.write(f"n.1 value=1 {now_ms() + 1000}") == 204
    gateway.crash()
    min(tmp_path.glob("spool/journal/*.records")).write_bytes(b"")
    site.fault("start", "r-s")
    expect_resend_to_count_once(site, gateway, line)
    assert readable(site) == delivered + 1


def test_a_restore_waits_for_a_person_if_the_journal_has_dropped_what_the_backup_lacks(
        clusters: Clusters, cleanup: ExitStack, tmp_path: Path) -> None:
    site, gateway, _ = with_long_journal(clusters, cleanup, tmp_path / "spool", True)
    wait_until(lambda: gateway.metric("spooled_readings") == 0, "the spool to empty", 90)
    delivered = readable(site)
    gateway.crash()
    min(tmp_path.glob("spool/journal/*.records")).write_bytes(b"")
    gateway.command += ["--lateness", "1"]
    gateway.start()
    gateway.logged("serving")
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")

    wait_until(lambda: "--accept-loss" in site.run("status", check=False).stdout, "the status to ask")
    told = re.search(r"readings of s that the gateway \w{16} .* for rounds (\d+) to about \d+",
                     site.run("retire", "--accept-loss", "--dry-run").stdout)
    assert told
    first_round = int(told[1])
    wait_until(lambda: "report back" not in json.dumps(site.status()), "the roll call to end", 90)
    assert 0 < readable(site) < delivered
    assert final_below(site) <= first_round
    assert "gives up the readings of s" in site.run("retire", "--accept-loss").stdout
    wait_until(lambda: final_below(site) > first_round, "final rounds")


def test_a_long_journal_that_lacks_a_file_counts_no_resend_twice(clusters: Clusters, cleanup: ExitStack,
                                                                 tmp_path: Path) -> None:
    spool, sound = tmp_path / "spool", tmp_path / "sound"
    site, gateway, line = with_long_journal(clusters, cleanup, spool, False)
    gateway.crash()
    shutil.copytree(spool, sound)
    for file in list(spool.glob("journal/*.records")):
        for is_emptied in True, False:
            file.write_bytes(b"") if is_emptied else file.unlink()
            gateway.start()
            assert gateway.process.wait(30) == 1
            gateway.logged("is damaged")
            shutil.rmtree(spool / "journal")
            shutil.copytree(sound, spool, dirs_exist_ok=True)
    site.fault("start", "r-s")
    expect_resend_to_count_once(site, gateway, line)


def stopped_with_an_old_copy(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> Gateway:
    """Its spool is the folder `spool`, and `old` is a copy from before an edit."""
    spool = tmp_path / "spool"
    gateway = Gateway(cleanup, site, *HTTP, "--spool", spool, segment="s").ready()
    put(gateway, x=1)
    end(gateway)
    shutil.copytree(spool, tmp_path / "old")
    gateway.start()
    apply(site, campus_of({"s": ["x", "y"]}))
    gateway.logged("granted 2 sensors")
    end(gateway)
    return gateway


def test_an_old_copy_of_a_spool_stops_its_gateway(cleanup: ExitStack, clusters: Clusters,
                                                  tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway = stopped_with_an_old_copy(cleanup, site, tmp_path)
    shutil.copytree(tmp_path / "old", tmp_path / "spool", dirs_exist_ok=True)
    gateway.start()
    assert gateway.process.wait(30) == 1
    gateway.logged("is older than what the collector has had")
    assert not (tmp_path / "spool/undelivered.csv").exists()


def test_an_old_copy_of_a_spool_stops_its_gateway_after_a_restore(cleanup: ExitStack, clusters: Clusters,
                                                                  tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway = stopped_with_an_old_copy(cleanup, site, tmp_path)
    site.run("backup", tmp_path / "backup")
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    shutil.copytree(tmp_path / "old", tmp_path / "spool", dirs_exist_ok=True)
    gateway.start()
    assert gateway.process.wait(8) == 1


def test_a_spool_gives_nothing_to_another_deployment(cleanup: ExitStack, clusters: Clusters,
                                                     tmp_path: Path) -> None:
    own, other = (clusters.up(campus_of({"s": [sensor]}), "--replicas", 1) for sensor in "xy")
    options = *HTTP, "--spool", tmp_path / "spool"
    gateway = Gateway(cleanup, own, *options, segment="s").ready()
    own.fault("kill", "r-s")
    put(gateway, x=1)
    gateway.crash()
    stray = Gateway(cleanup, other, *options, name="stray", segment="s")
    wait_until(lambda: stray.process.poll() or "serving" in stray.log_file.read_text(), "its choice")
    assert stray.process.poll() == 1
    own.fault("start", "r-s")
    gateway.start()
    wait_until(lambda: readable(own) == 1, "the spooled reading")
    assert readable(other) == 0


@pytest.mark.parametrize("how", ["a flipped bit", "half of it", "no checksum"])
def test_a_fetched_campus_is_used_only_if_it_is_whole(clusters: Clusters, cleanup: ExitStack, tmp_path: Path,
                                                      how: str) -> None:
    campus = campus_of({"s": ["x", "y"]}, 100, {"max": 1000})
    site = clusters.up(campus, "--replicas", 1)
    own = replace(site, dir=site.dir.with_name("own"))
    shutil.copytree(site.dir, own.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    gateway = Gateway(cleanup, own, *HTTP, "--spool", tmp_path / "spool", segment="s").ready()
    campus["segments"][0]["sensors"][1]["scale"] = 77
    apply(site, campus)
    file = tmp_path / "spool/campus.numbered"
    wait_until(file.exists, "the edit")
    put(gateway, x=1)
    end(gateway)
    whole = file.read_bytes()
    file.write_bytes({"a flipped bit": whole.replace(b"77", b"57"), "half of it": whole[:len(whole) // 2],
                      "no checksum": whole[16:]}[how])
    gateway.start()
    put(gateway, y=2)
    assert wait_until(lambda: values(site, "y"), "the reading") == [154]
    assert how != "no checksum" or file.read_bytes() == whole


def test_a_spool_in_the_directory_leaves_that_campus_alone(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    own = replace(site, dir=site.dir.with_name("own"))
    shutil.copytree(site.dir, own.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    before = (own.dir / "campus.numbered").read_bytes()
    gateway = Gateway(cleanup, own, *HTTP, "--spool", own.dir, segment="s").ready()
    apply(site, campus_of({"s": ["x", "y"]}))
    wait_until((own.dir / "campus.fetched").exists, "the edit")
    end(gateway)
    gateway.start()
    put(gateway, y=2)
    assert (own.dir / "campus.numbered").read_bytes() == before
