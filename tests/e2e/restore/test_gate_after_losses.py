"""After an override or a restore, `grove retire --unheard` is all that a gateway's readings wait for."""
from contextlib import ExitStack
from pathlib import Path

from api_calls import request
from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, QUICK, Gateway, final_below, free_port, is_listening
from harness import wait_until
from journal_copies import SECOND_COPY, host
from mqtt_steps import values
from site_steps import campus_of, open_gate, present, put
from tenant_rooms import bearer


def test_an_override_loses_no_gateways_reading_and_revives_no_token(cleanup: ExitStack,
                                                                    clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]})
    campus["segments"][0]["tags"] = {"tenant": "acme"}
    site = clusters.up(campus)
    gateway = Gateway(cleanup, site, *HTTP, *QUICK, segment="s").ready()
    token = bearer(site, "acme")
    left = "collector-1", "collector-2"
    for replica in left:
        site.fault("save-disk", replica)
    site.run("token", "revoke", "acme")
    put(gateway, x=7)
    wait_until(lambda: values(site, "x") == [7], "its delivery")
    for replica in "collector-3", *left:
        site.fault("kill", replica)
    for replica in left:
        site.fault("restore-disk", replica)
        site.fault("start", replica)

    def has_new_history() -> bool:
        for replica in left:
            site.run("override", replica, check=False)
        with request(f"{site.api_urls()[0]}/v1/latest", token) as answer:
            assert answer.status != 200
            return answer.status in (401, 403) and "restored" in gateway.log_file.read_text()

    wait_until(lambda: "grove override" in site.run("status", check=False).stdout, "the status to ask")
    wait_until(lambda: is_listening(int(site.api_urls()[0].rsplit(":", 1)[1])), "the first replica")
    wait_until(has_new_history, "a new history")
    gateway.logged("They are sent again")
    open_gate(site)
    wait_until(lambda: values(site, "x") == [7], "the reading to count again")
    with request(f"{site.api_urls()[0]}/v1/latest", token) as answer:
        assert answer.status in (401, 403)


def test_no_round_waits_for_a_listed_standby(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    listed = [{"name": name, "segments": ["s"], "host": address, "options": ["--influx", str(free_port())]}
              for name, address in (("main", "127.0.0.1"), ("standby", "127.0.0.2"))]
    site = clusters.up(campus_of({"s": ["x"]}, gateways=listed), "--replicas", 1)
    main = host(cleanup, site, "main").ready()
    host(cleanup, site, "standby").logged(SECOND_COPY)
    site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup", True)
    main.logged("the collector was restored")
    open_gate(site)
    put(main, x=1)
    end = present(site)
    wait_until(lambda: final_below(site) >= end, "rounds to go on", 90)
