"""grove apply --replicas, and grove lead."""
import json
from contextlib import ExitStack

import pytest

from api_calls import request
from clusters import Clusters, Machines
from harness import Cluster, is_running, wait_until
from replica_checks import expect_results, save, under_load
from replica_machines import await_health, campus_at, deploy, expect_readings, install, voters
from running_command import Running
from second_hosts import host


def set_count(site: Cluster, count: int) -> str:
    return site.run("apply", site.campus_file, "--replicas", count, timeout_s=150).stdout


def move_lead(site: Cluster, name: str) -> None:
    """A busy machine may bring an election of its own at any time."""
    wait_until(lambda: site.run("lead", name, check=False).returncode == 0 and site.leader() == name,
               f"{name} to lead", 90)


@pytest.mark.parametrize("links", ["paced", "kernel"])
def test_a_lab_grows_to_five_that_ride_out_two_failures_and_shrinks_again(clusters: Clusters,
                                                                          links: str) -> None:
    site = clusters.up(None, "--links", links)
    with under_load(site, range(400)):
        assert "has 5 replicas" in set_count(site, 5)
    for name in "collector-1", "collector-2":
        site.fault("kill", name)
    save(site, range(400, 420))
    expect_results(site, "collector-5", range(420))

    for name in "collector-1", "collector-2":
        site.run("start", name)
    move_lead(site, "collector-5")
    leaving = [site.nodes()[name]["pid"] for name in ("collector-4", "collector-5")]
    with under_load(site, range(420, 800)):
        assert "has 3 replicas" in set_count(site, 3)
    assert not any(map(is_running, leaving))
    site.fault("kill", "collector-3")
    save(site, range(800, 820))
    expect_results(site, "collector-1", range(820))


def test_a_change_that_is_killed_while_it_waits_can_be_repeated(clusters: Clusters,
                                                                cleanup: ExitStack) -> None:
    site = clusters.up()
    save(site, range(10))
    site.fault("kill", "collector-3")
    command = Running(cleanup, site, "apply", site.campus_file, "--replicas", 4)
    wait_until(lambda: "collector-4" in site.nodes(), "the new replica")
    wait_until(lambda: "4 replicas waits for replica 3" in site.run("status", check=False).stdout, "that")
    command.process.kill()
    site.run("start", "collector-3")
    assert "has 4 replicas" in set_count(site, 4)
    wait_until(lambda: voters(site) == [1, 2, 3, 4], "the status")
    expect_results(site, "collector-4", range(10))


def test_a_real_deployment_grows_and_shrinks_by_its_bundles(clusters: Clusters, machines: Machines,
                                                            cleanup: ExitStack) -> None:
    site = deploy(clusters, machines)
    gateway = host(cleanup, site, "gateway", "s").ready()
    expect_readings(site, gateway, [1])
    site.campus_file.write_text(json.dumps(campus_at(1, 2, 3, 4, 5)))
    assert "give --replicas" in site.run("apply", site.campus_file, check=False).stderr
    assert "from 3 to 5 replicas" in site.run("apply", site.campus_file, "--replicas", 5, "--dry-run").stdout
    assert "will have 5 replicas" in set_count(site, 5)
    assert voters(site) == [1, 2, 3]
    install(site, machines)
    wait_until(lambda: voters(site) == [1, 2, 3, 4, 5], "the new replicas to vote", 90)
    move_lead(site, "collector-4")
    expect_readings(site, gateway, [1, 2])

    first_key = (site.dir / "replicas/4/key.pem").read_text()
    site.campus_file.write_text(json.dumps(campus_at(1, 2, 3)))
    assert "ends its units" in set_count(site, 3)
    install(site, machines)
    await_health(site)
    wait_until(lambda: voters(site) == [1, 2, 3], "the status")
    expect_readings(site, gateway, [1, 2, 3])

    site.campus_file.write_text(json.dumps(campus_at(1, 2, 3, 6)))
    set_count(site, 4)
    assert (site.dir / "replicas/4/key.pem").read_text() != first_key


def test_a_replica_is_kept_from_leading_through_a_restart_of_all(clusters: Clusters) -> None:
    site = clusters.up()
    move_lead(site, "collector-3")
    site.run("lead", "--never", "collector-1", "--never", "collector-3")
    wait_until(lambda: site.leader() == "collector-2", "the lead to move")
    site.down()
    site.up()
    wait_until(lambda: site.leader() == "collector-2", "the only one that may lead")
    wait_until(lambda: site.run("status", check=False).stdout.count("kept from leading") == 2, "the status")
    for words, reason in [("collector-1", "kept from leading"), ("collector-4", "no replica 4"),
                          ("f1", "no replica is named"), ("", "name the replica"),
                          ("--never collector-1 --never collector-2 --never collector-3", "left to lead")]:
        assert reason in site.run("lead", *words.split(), check=False).stderr
    admin = {"Authorization": f"Bearer {site.api_token()}"}
    for body in b"", b"[]", b'{"count": -1}', b'{"count": 4294967301}', b'{"never_lead": [3]}', b'{"x": 1}':
        url = site.api_urls()[1] + "/v1/replicas"
        assert wait_until(lambda: {request(url, admin, body).status} - {503}, "an answer") == {400}
    site.run("lead", "--any")
    move_lead(site, "collector-1")


def test_a_lone_replica_stays_alone(clusters: Clusters) -> None:
    site = clusters.up(None, "--replicas", 1)
    refusal = site.run("apply", site.campus_file, "--replicas", 3, check=False).stderr
    assert "only between 3, 4 and 5" in refusal
    assert "only one replica" in site.run("lead", "--any", check=False).stderr
    assert "collector-1 leads" in site.run("lead", "collector-1").stdout
