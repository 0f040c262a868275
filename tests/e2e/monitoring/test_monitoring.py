"""The status and the metrics, with Debian's Prometheus."""
import json
import re
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from api_calls import get_json, get_text, request
from clusters import Clusters
from gateway_harness import QUICK, TOPIC, Broker, Gateway, final_below
from harness import ROOT, Cluster, Json, grove, own_loopback, sensor_names, small_campus, wait_until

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
    assert "1 relay down or cut off: f2." in text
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


def stalled_s(site: Cluster) -> float:
    found = re.search(r"^grove_stalled_seconds (\S+)$", get_text(f"{site.api_urls()[0]}/metrics"), re.M)
    assert found
    return float(found[1])


def test_a_stall_with_every_source_present_is_told_from_a_long_lateness(
        clusters: Clusters, site: Cluster, broker: Broker, cleanup: ExitStack) -> None:
    patient = clusters.up(small_campus(floors=1), "--replicas", 1)
    gateway = Gateway(cleanup, patient, "--influx", 0, "--lateness", 3600, name="patient").ready()
    assert gateway.write("air,sensor=f1-t.0 value=1") == 204
    assert gateway.tally(1) == {"saved": 1}

    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *QUICK).ready()
    broker.publish(TOPIC, 20)
    assert gateway.tally(1) == {"saved": 1}
    wait_until(lambda: final_below(site) > gateway.verdicts()[0]["round"], "the reading to be final")
    assert stalled_s(site) == 0
    broker.process.kill()
    wait_until(lambda: stalled_s(site) > 0, "the stall to be noticed", timeout_s=90)
    status = site.status()
    assert status["rounds"]["absent"] == []
    assert any("No round has become final" in problem and "gateway of bus1 has not sealed" in problem
               for problem in status["problems"])
    assert "stays open for late readings" in patient.status()["rounds"]["why_not_final"]
    assert stalled_s(patient) == 0

    broker.start()
    wait_until(lambda: stalled_s(site) == 0, "the stall to end", timeout_s=90)


def test_every_replica_shows_what_a_gateway_refuses(clusters: Clusters, cleanup: ExitStack) -> None:
    cluster = clusters.up(small_campus(floors=1))
    gateway = Gateway(cleanup, cluster, "--influx", 0).ready()
    gateway.write("air,sensor=f1-t.0,unit=kW value=1", "air,sensor=f1-t.1,unit=kW value=1",
                  "air,sensor=attic value=1")
    for url in cluster.api_urls():
        troubles = wait_until(lambda: get_json(f"{url}/v1/status")["gateway_troubles"], "the report")
        assert {(one["segment"], one["kind"], one["amount"], one["problem"]) for one in troubles} == {
            ("bus1", "refused:wrong_unit", 2, True), ("bus1", "refused:unknown_sensor", 1, False)}
        assert re.search(r'^grove_source_trouble{.*"refused:wrong_unit".*"problem"} 2$',
                         get_text(f"{url}/metrics"), re.M)
    notices, problems = cluster.run("status").stdout.split("Problems")
    assert '"attic"' in notices and '"attic"' not in problems
    assert "The gateway of bus1 gave 2 refused:wrong_unit" in problems and '"kW" cannot be' in problems


def test_the_alerts_fire_when_they_should() -> None:
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)


def test_one_silent_building_in_sixty_fires_an_alert(clusters: Clusters, tmp_path: Path) -> None:
    campus = small_campus(floors=1)
    campus["round_ms"] = 60_000
    campus["segments"][0]["sensors"] = [
        {"name": f"b{number}", "metric": "temperature", "count": 2, "tags": {"building": f"b{number}"}}
        for number in range(60)]
    cluster = clusters.up(campus, "--replicas", 1)
    # One sensor of building 8 is silent too.
    cluster.send((0, name, 20) for name in sensor_names(campus) if name not in ("b7.0", "b7.1", "b8.0"))
    lines = get_text(f"{cluster.api_urls()[0]}/metrics").splitlines()
    scraped = [line.rpartition(" ") for line in lines if not line.startswith("#")]
    rules = tmp_path / "rules.yml"
    rules.write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": [{
        "interval": "1m",
        "input_series": [{"series": series, "values": f"{value}x15"} for series, _, value in scraped
                         if re.match("grove_(site|campus|sensors|leader)", series)],
        "promql_expr_test": [{
            "expr": 'count by (alertname, value) (ALERTS{alertstate="firing"})', "eval_time": "15m",
            "exp_samples": [{"labels": '{alertname="GroveBuildingSilent", value="b7"}', "value": 1}]}]}]}))
    subprocess.run(["promtool", "test", "rules", rules], check=True)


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
