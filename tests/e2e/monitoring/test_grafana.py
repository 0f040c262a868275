"""Every query of the dashboard of health, in Prometheus, while it scrapes a cluster and a gateway."""
import json
import re
import urllib.error
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Gateway, free_port, is_listening, spawn
from harness import ROOT, Json, small_campus, wait_until

DASHBOARD = json.loads((ROOT / "packaging" / "grafana" / "grove.json").read_text())
CHOICES = {"job": "grove", "metric": "temperature", "building": ".*", "__rate_interval": "1m"}


def filled(query: str, **choices: str) -> str:
    return re.sub(r"\$(\w+)", lambda variable: {**CHOICES, **choices}[variable[1]], query)


def test_every_query_returns_data(clusters: Clusters, tmp_path: Path) -> None:
    def ask(query: str) -> list[Json]:
        try:
            with urllib.request.urlopen(
                f"http://127.0.0.1:{port}/api/v1/query?" + urllib.parse.urlencode({"query": filled(query)})
            ) as answer:
                return list(json.load(answer)["data"]["result"])
        except urllib.error.HTTPError as error:
            assert error.code == 503, f"{query}: {error.read().decode()}"
            return []

    def values(query: str) -> list[float]:
        return sorted(float(row["value"][1]) for row in wait_until(lambda: ask(query), f"data for {query}"))

    made: Json = {**small_campus(floors=4), "group_by": ["building", "floor"]}
    for segment, building in zip(made["segments"], ["north", "north", "south", "south"]):
        segment["tags"]["building"] = building
    cluster = clusters.up(made)
    cluster.send([(0, "f2-t.0", 10), (0, "f2-t.1", "NaN"), (0, "f3-t.0", 20), (0, "f3-t.1", 30)])
    with ExitStack() as cleanup:
        gateway = Gateway(cleanup, cluster, "--influx", 0, "--lateness", 0, segment="bus[14]").ready()
        jobs = {"grove": cluster.api_urls(), "gateways": [gateway.url()]}
        (tmp_path / "prometheus.yml").write_text(
            json.dumps(
                {
                    "global": {"scrape_interval": "500ms"},
                    "scrape_configs": [
                        {"job_name": job, "static_configs": [{"targets": [url[7:] for url in urls]}]}
                        for job, urls in jobs.items()
                    ],
                }
            )
        )
        port = free_port()
        spawn(
            cleanup,
            [
                "prometheus",
                f"--config.file={tmp_path}/prometheus.yml",
                f"--storage.tsdb.path={tmp_path}/tsdb",
                f"--web.listen-address=127.0.0.1:{port}",
            ],
        )
        wait_until(lambda: is_listening(port), "Prometheus")
        values("count(up == 1) == 4")
        assert gateway.write("f1-t.0 value=NaN") == 400

        answers = {
            (panel["title"], target["legendFormat"]): values(target["expr"])
            for panel in DASHBOARD["panels"]
            for target in panel["targets"]
        }
        for variable in DASHBOARD["templating"]["list"]:
            if found := re.fullmatch(r"label_values\((.*), (\w+)\)", variable["query"]):
                offered = {"north", "south"} if found[2] == "tag_building" else {CHOICES[variable["name"]]}
                assert {row["metric"][found[2]] for row in ask(found[1])} == offered
        (expected,) = (panel["targets"][0]["expr"] for panel in DASHBOARD["panels"]
                       if panel["title"] == "Share of the expected readings")
        south = values(filled(expected, building="south"))

    assert answers["Leaders", ""] == [1]
    assert answers["Gateway spools", "{{segment}}"] == [0]
    assert south == [0.5]
