"""The manual's steps for a power cut that leaves a replica dead, and for the loss of the collector's site."""
import json
from contextlib import ExitStack

from clusters import Clusters, Machines
from harness import Cluster, wait_until
from replica_machines import await_health, campus_at, deploy, destroy, expect_readings, install
from second_hosts import host
from site_steps import open_gate, put


def await_answers(site: Cluster, count: int) -> None:
    wait_until(lambda: site.run("status", check=False).stdout.count(" in term ") == count, "answers")


def refusal_of_override(site: Cluster) -> str:
    return site.run("override", "--all", check=False).stderr


def test_a_power_cut_after_which_one_replica_stays_dead(clusters: Clusters, machines: Machines) -> None:
    site = deploy(clusters, machines)
    site.send_and_check(range(3))
    before = site.final_results(2)
    assert "has a leader" in refusal_of_override(site)
    dead = site.leader()[-1]
    for process in machines.processes.values():
        process.kill()
    destroy(machines, dead)
    for name in machines.processes:
        machines.restart(name)
    await_answers(site, 2)
    wait_until(lambda: "grove override --all" in site.run("status", check=False).stdout, "the advice")

    site.run("override", "--all")
    site.send_and_check(range(3, 6))
    assert site.final_results(2) == before
    site.run("rotate", f"collector-{dead}")
    install(site, machines)
    await_health(site)


def test_the_loss_of_a_site_with_two_replicas_of_three(clusters: Clusters, machines: Machines,
                                                       cleanup: ExitStack) -> None:
    site = deploy(clusters, machines)
    site.run("lead", "--never", "collector-3")
    gateway = host(cleanup, site, "gateway", "s").ready()
    expect_readings(site, gateway, [1])
    # The survivor lacks a reading that was final.
    machines.processes["3"].kill()
    expect_readings(site, gateway, [1, 2])
    for name in "1", "2":
        destroy(machines, name)
    machines.restart("3")
    put(gateway, x=3)
    await_answers(site, 1)
    assert "only 1 of 3 replicas run" in refusal_of_override(site)

    site.campus_file.write_text(json.dumps(campus_at(4, 5, 3)))
    assert "grove override --all" in site.run("init", site.campus_file).stdout
    install(site, machines)
    await_answers(site, 3)
    site.run("override", "--all")
    site.run("apply", site.campus_file)
    open_gate(site)
    expect_readings(site, gateway, [1, 2, 3, 4])
    await_health(site)
