"""Open faults of a gateway that cannot reach the API."""
import json
import shutil
import socket
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, QUICK, Broker, Gateway, now_ms
from gateway_steps import serving
from harness import Cluster, wait_until
from site_steps import apply, await_round, campus_of, present, put


def without_api(cleanup: ExitStack, site: Cluster, is_silent: bool = False) -> Cluster:
    walled = replace(site, dir=site.dir.with_name("walled"))
    shutil.copytree(site.dir, walled.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    closed = cleanup.enter_context(socket.socket())
    closed.bind(("127.0.0.1", 0))
    if is_silent:
        closed.listen()
    deployment = json.loads((site.dir / "deployment.json").read_text())
    deployment["api"][0]["port"] = closed.getsockname()[1]
    (walled.dir / "deployment.json").write_text(json.dumps(deployment))
    return walled


@pytest.mark.xfail(reason="messages wait for the edit, and are dated when they are taken")
def test_a_silent_api_delays_no_untimed_reading(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                                tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 200), "--replicas", 1)
    gateway = Gateway(cleanup, without_api(cleanup, site, is_silent=True), "--mqtt", broker.url, "--verdicts",
                      "all", "--spool", tmp_path / "spool", segment="s").ready()
    apply(site, campus_of({"s": ["x", "new"]}, 200))
    sent_in = []
    for value in range(5):
        await_round(site, 3)
        broker.publish("grove/s/x", value)
        sent_in.append(present(site))
    wait_until(lambda: len(gateway.verdicts()) == len(sent_in), "the verdicts", 10)
    assert all(line["verdict"] == "saved" and line["round"] <= sent + 1
               for line, sent in zip(gateway.verdicts(), sent_in))


@pytest.mark.xfail(reason="edits come only by the API")
def test_a_gateway_without_the_api_follows_an_edit(cleanup: ExitStack, clusters: Clusters,
                                                   tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    walled = without_api(cleanup, site)
    gateway = serving(Gateway(cleanup, walled, *HTTP, *QUICK, "--spool", tmp_path / "spool", segment="s"))
    put(gateway, x=1)
    apply(site, campus_of({"s": ["x", "new"]}))
    wait_until(lambda: gateway.write(f"new value=1 {now_ms()}") == 204, "the edit", 20)
