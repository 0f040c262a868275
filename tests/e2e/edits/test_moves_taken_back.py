"""A gateway gets its segments back while it waits for its successor."""
import signal
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters, Machines
from gateway_harness import Gateway, final_below, now_ms
from gateway_moves import AWAITS, check_handover, check_move, entries, gateway_of, start, with_held_sensor
from harness import Cluster, wait_until
from site_steps import apply, await_round, end, present, put


def test_a_move_that_is_taken_back_loses_nothing(cleanup: ExitStack, clusters: Clusters,
                                                 machines: Machines) -> None:
    campus = with_held_sensor({"a": ["held", "slow"], "b": ["y"]}, {"one": ["a", "b"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a", "b").fully_ready()
    line = f"slow value=1 {now_ms() + 1000}"
    assert one.write(line) == 204
    apply(site, {**campus, "gateways": entries({"one": ["b"], "two": ["a"]})})
    end(one)
    one = gateway_of(cleanup, site, "one", "b").ready()
    apply(site, campus)
    end(one)
    check_move(site, gateway_of(cleanup, site, "one", "a", "b"), line)


def test_a_dismissal_that_is_taken_back_keeps_rounds_and_holds(cleanup: ExitStack, clusters: Clusters,
                                                               machines: Machines) -> None:
    campus = with_held_sensor({"a": ["held", "slow"], "b": ["y"]}, {"one": ["a", "b"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a", "b")
    put(one.ready(), held=5)
    first, late_ms = present(site) + 1, now_ms() + 100
    await_round(site, 3)
    mark = site.dir.with_name("one") / "dismissed/spool"
    mark.parent.mkdir()
    mark.touch()
    one.process.send_signal(signal.SIGUSR1)
    one.logged(AWAITS)
    mark.unlink()
    end(one)
    one.start()
    one.logged("serving")
    check_handover(site, one, first, late_ms)


def dismiss(site: Cluster, name: str, gateway: Gateway) -> Path:
    """As `grove install` does. Returns the mark."""
    mark = site.dir.with_name(name) / "dismissed/spool"
    mark.parent.mkdir()
    mark.touch()
    gateway.process.send_signal(signal.SIGUSR1)
    return mark


def test_a_successor_that_is_dismissed_before_its_lease_passes_on_rounds_and_holds(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    campus = with_held_sensor({"a": ["held", "slow"]}, {"one": ["a"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a")
    put(one.ready(), held=5)
    first, late_ms = present(site) + 1, now_ms() + 100
    await_round(site, 3)
    apply(site, {**campus, "gateways": entries({"two": ["a"]})})
    two = gateway_of(cleanup, site, "two", "a")
    two.logged("standing by")
    two.process.send_signal(signal.SIGSTOP)
    mark = dismiss(site, "one", one)
    one.logged("handing over")
    apply(site, campus)
    dismiss(site, "two", two)
    two.process.send_signal(signal.SIGCONT)
    assert one.process.wait(30) == 0
    wait_until(lambda: two.process.poll() is not None or AWAITS in two.log_file.read_text(), "its answer")
    mark.unlink()
    one.start()
    assert two.process.wait(30) == 0
    one.logged("serving")
    check_handover(site, one, first, late_ms)


def test_a_gateway_whose_standby_has_gone_waits_for_its_successor(cleanup: ExitStack, clusters: Clusters,
                                                                  machines: Machines) -> None:
    campus = with_held_sensor({"a": ["held", "slow"]}, {"one": ["a"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a")
    put(one.ready(), held=5)
    first, late_ms = present(site) + 1, now_ms() + 100
    spare = gateway_of(cleanup, site, "spare", "a")
    spare.logged("standing by")
    end(one)
    one.start()
    one.logged("second copy")
    spare.hand_over()
    dismiss(site, "one", one)
    wait_until(lambda: one.process.poll() is not None or AWAITS in one.log_file.read_text(), "its choice")
    assert one.process.poll() is None
    check_handover(site, gateway_of(cleanup, site, "two", "a"), first, late_ms)


def test_a_dismissed_host_waits_for_a_standby_that_is_restarting(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    campus = with_held_sensor({"a": ["held", "slow"]}, {"one": ["a"], "two": ["a"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a")
    put(one.ready(), held=5)
    first, late_ms = present(site) + 1, now_ms() + 100
    two = gateway_of(cleanup, site, "two", "a")
    two.logged("standing by")
    end(two)
    dismiss(site, "one", one)
    one.logged(AWAITS)
    two.start()
    assert one.process.wait(30) == 0
    two.logged("serving")
    assert two.write(f"slow value=9 {late_ms}") == 204
    check_handover(site, two, first, late_ms)


def test_no_round_waits_for_a_stopped_standby_that_the_campus_has_dropped(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    campus = with_held_sensor({"a": ["held"], "c": ["z"]}, {"one": ["a"], "spare": ["a"], "two": ["c"]})
    site = start(clusters, machines, campus)
    one, two = gateway_of(cleanup, site, "one", "a").ready(), gateway_of(cleanup, site, "two", "c").ready()
    spare = gateway_of(cleanup, site, "spare", "a")
    spare.logged("standing by")
    end(spare)
    apply(site, {**campus, "gateways": entries({"two": ["c"]})})
    one.logged("version 2")
    one.hand_over()
    last = await_round(site, 10)
    put(two, z=1)
    two.hand_over()
    wait_until(lambda: final_below(site) >= last, "final rounds", 15)
