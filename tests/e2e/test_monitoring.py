"""The status and the metrics, with Debian's Prometheus."""
import json
import re
import socket
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from api_calls import get_json, get_text, request
from conftest import Clusters
from harness import ROOT, Cluster, Json, grove, own_loopback, small_campus, wait_until

ALERTS = ROOT / "packaging" / "prometheus" / "alerts.yml"


def test_status_shows_the_bound_and_a_failed_relay(clusters: Clusters) -> None:
    campus = small_campus()
    for link in campus["links"]:
        link["mbps"] = 0.5
    cluster = clusters.up(campus)
    plan = json.loads(grove("plan", cluster.campus_file, "--json").stdout)
    assert wait_until(lambda: cluster.status()["rounds"]["bound_per_s"], "the bound") == plan["bound"]
    links = cluster.status()["links"]
    limiting = {(link["a"], link["b"]) for link in links["limiting"]}
    assert limiting == {("collector", "f1"), ("f3", "collector")}

    cluster.fault("kill", "f2")
    wait_until(lambda: cluster.status()["relays"]["failed"]["names"] == ["f2"], "the relay to be missed")
    status = json.loads(cluster.run("status", "--json", "--map").stdout)
    assert not status["ready"] and status["links"]["down"] == 2
    assert [node["state"] for node in status["map"]["nodes"]] == ["up", "up", "failed", "up"]
    text = cluster.run("status").stdout
    assert "1 relay with no path to the collector: f2." in text
    assert "1 segment moved: bus2 from f2 to f3." in text


def test_metrics_are_well_formed_documented_and_cover_the_alerts(cluster: Cluster) -> None:
    cluster.send_and_check(range(3))
    url = cluster.api_urls()[0]
    text = wait_until(lambda: "grove_bound" in (text := get_text(f"{url}/metrics")) and text, "the bound")
    subprocess.run(["promtool", "check", "metrics"], input=str(text), text=True, check=True)
    names = set(re.findall(r"# TYPE (\w+)", str(text)))
    page = (ROOT / "docs" / "monitoring.md").read_text()
    assert names == set(re.findall(r"`(grove_\w+)`", page))
    assert set(re.findall(r"grove_\w+", ALERTS.read_text())) <= names
    assert all(alert in page for alert in re.findall(r"alert: (\w+)", ALERTS.read_text()))


def test_the_alerts_fire_when_they_should() -> None:
    subprocess.run(["promtool", "test", "rules", ROOT / "tests" / "e2e" / "alerts_test.yml"], check=True)


def test_prometheus_scrapes_every_replica(cluster: Cluster, tmp_path: Path) -> None:
    cluster.send_and_check(range(3))
    targets = [urlsplit(url).netloc for url in cluster.api_urls()]
    settings = tmp_path / "prometheus.yml"
    settings.write_text(json.dumps({"rule_files": [str(ALERTS)], "scrape_configs": [
        {"job_name": "grove", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}]}))
    with socket.create_server((own_loopback(0), 0)) as free:
        address = "{}:{}".format(*free.getsockname())

    def means() -> list[Json]:
        try:
            answer = request(f"http://{address}/api/v1/query?query=grove_mean")
        except OSError:
            return []
        found: list[Json] = json.load(answer)["data"]["result"] if answer.status == 200 else []
        return found if len(found) == 9 else []

    with subprocess.Popen(["prometheus", f"--config.file={settings}", f"--web.listen-address={address}",
                           f"--storage.tsdb.path={tmp_path / 'tsdb'}"]) as prometheus:
        try:
            scraped = wait_until(means, "Prometheus to scrape", timeout_s=60)
        finally:
            prometheus.terminate()
    minute = get_json(f"{cluster.api_urls()[0]}/v1/results?last=1m&window=all")["results"]
    assert ({(one["metric"]["tag_floor"], float(one["value"][1])) for one in scraped}
            == {(row["group"]["floor"], row["mean"]) for row in minute})
