"""Clients of Prometheus's query API on a running cluster: vmalert, promtool, and the requests of Grafana."""
import json
import re
import shutil
import subprocess
import time
from base64 import b64encode
from contextlib import ExitStack
from datetime import datetime, timezone
from pathlib import Path
from statistics import fmean, pstdev
from typing import Optional

import pytest

from api_calls import get_json, request
from clusters import Clusters, Machines
from gateway_harness import free_port, is_listening, spawn
from harness import ROOT, SERVERS, Cluster, Json, sensor_names, small_campus, wait_until, with_addresses
from query_api import call, data, settled_call, values
from remote_reads import DAY, HOUR, ORIGIN
from site_steps import apply

DASHBOARD = json.loads((ROOT / "packaging" / "grafana" / "grove-history.json").read_text())
MANUAL = (ROOT / "docs" / "grafana.md").read_text()
DAYS = 60
END = ORIGIN + DAYS * DAY
ALL, NORTH, SOUTH = range(6), range(4), range(4, 6)


def readings(hours: range, sensors: range) -> list[int]:
    """Sensor 0 skips every other hour, so a mean of means would differ."""
    return [17 + (hour * hour + 5 * sensor) % 11 for hour in hours for sensor in sensors
            if sensor or hour % 2]


def hourly_campus() -> Json:
    campus: Json = {**small_campus(), "origin": "2016-01-01T00:00:00Z", "round_ms": 1000 * HOUR}
    campus["metrics"][0].update(bands=[20, 24], extremes=True)
    for segment, building in zip(campus["segments"], ["north", "north", "south"]):
        segment["tags"]["building"] = building
    return campus


def send_hours(cluster: Cluster, hours: range) -> None:
    names = sensor_names(cluster.campus())
    cluster.send((hour, name, value) for hour in hours for sensor, name in enumerate(names)
                 for value in readings(range(hour, hour + 1), range(sensor, sensor + 1)))
    cluster.final_results(hours[-1])


@pytest.fixture(scope="module")
def url(module_clusters: Clusters) -> str:
    cluster = module_clusters.up(hourly_campus())
    send_hours(cluster, range(DAYS * 24))
    return cluster.api_urls()[1]


def filled(text: str, building: str = ".*") -> str:
    choices = {"metric": "temperature", "building": building, "tag": "building", "__interval": "2d",
               "__range": f"{DAYS * DAY}s"}
    return re.sub(r"\$\{?(\w+)\}?", lambda variable: choices[variable[1]], text)


def test_grafana_can_test_the_source_and_fill_its_editor(url: str) -> None:
    assert data(url, "query", {"query": "1+1", "time": 4}) == {"resultType": "scalar", "result": [4, "2"]}
    assert data(url, "status/buildinfo", by_post=False)["version"] == "2.42.0"
    assert data(url, "rules", by_post=False) == {"groups": []}
    assert data(url, "query_exemplars", {"query": "test", "start": 1, "end": 4}) == []
    described = data(url, "metadata", {"limit": 40000}, by_post=False)
    assert list(described) == data(url, "label/__name__/values", {"limit": 40000}, by_post=False)
    assert described["temperature"] == [
        {"type": "gauge", "help": "The mean of a round's readings of temperature.", "unit": "degC"}]
    assert list(data(url, "metadata", {"metric": "temperature_sum"})) == ["temperature_sum"]
    assert len(data(url, "metadata", {"limit": 2})) == 2


def test_the_dashboards_variables_have_choices(url: str) -> None:
    offered = {}
    for variable in DASHBOARD["templating"]["list"][1:]:
        asked = re.fullmatch(r"label_names\(\)|label_values\((?:(.+), )?(\w+)\)", filled(variable["query"]))
        assert asked
        found = data(url, f"label/{asked[2]}/values" if asked[2] else "labels",
                     {"start": ORIGIN, "end": END, "match[]": [asked[1]] if asked[1] else []}, by_post=False)
        kept = [re.search(variable.get("regex", "/(.*)/")[1:-1], value) for value in found]
        offered[variable["name"]] = [match[1] for match in kept if match]
    assert offered == {"metric": ["temperature"], "building": ["north", "south"],
                       "tag": ["building", "floor"]}


def test_the_dashboards_panels_show_the_readings(url: str) -> None:
    def last_values(target: Json, building: str = ".*") -> list[float]:
        query = filled(target["expr"], building)
        if target.get("instant"):
            return [value for _, value in sorted(values(url, query, END, "building").items())]
        result = data(url, "query_range", {"query": query, "start": ORIGIN + 2 * DAY, "end": END,
                                           "step": 2 * DAY})["result"]
        assert all(len(series["values"]) == DAYS // 2 for series in result)
        return [float(series["values"][-1][1]) for series in result]

    step = range(DAYS * 24 - 48, DAYS * 24)
    whole, north, south = (readings(step, sensors) for sensors in (ALL, NORTH, SOUTH))

    def share(own: list[int], low: int, high: int) -> float:
        return fmean(low <= value < high for value in own)

    targets = [target for panel in DASHBOARD["panels"] for target in panel["targets"]]
    assert [value for target in targets for value in last_values(target)] == pytest.approx([
        fmean(whole), min(whole), max(whole), fmean(north), fmean(south),
        share(whole, 24, 99), share(whole, 0, 20), share(whole, 20, 24), share(north, 20, 24),
        share(south, 20, 24), share(north, 24, 99), share(south, 24, 99), len(whole),
        pstdev(readings(step[-1:], ALL)),
        *(fmean(readings(range(DAYS * 24), own)) for own in (NORTH, SOUTH))])
    assert last_values(targets[0], "(south|west)") == pytest.approx([fmean(south)])


def test_the_manuals_queries_are_answered(url: str) -> None:
    examples = re.findall(r"^\| [a-z].* \| `(.*)` \|$", MANUAL, re.MULTILINE)
    assert len(examples) == 4
    for query in examples:
        assert data(url, "query", {"query": filled(query), "time": END + HOUR})["result"], query


def test_promtool_reads_values_series_and_labels(url: str) -> None:
    def promtool(*words: object) -> str:
        def attempt() -> Optional[str]:
            done = subprocess.run(["promtool", "query", *map(str, words)], capture_output=True, text=True)
            assert done.returncode == 0 or "503" in done.stderr, done.stderr
            return done.stdout if done.returncode == 0 else None
        return str(wait_until(attempt, "an answer", 120))

    labels = '{building="south", floor="3"}'
    assert promtool("instant", f"--time={END}", url, "temperature_count{floor='3'}") == (
        f"temperature_count{labels} => 2 @[{END}]\n")
    assert promtool("range", f"--start={ORIGIN}", f"--end={ORIGIN + HOUR}", "--step=1h", url,
                    "sum(temperature_count)").split() == [
        "{}", "=>", "5", f"@[{ORIGIN}]", "6", f"@[{ORIGIN + HOUR}]"]
    times = f"--start={ORIGIN}", f"--end={END}"
    assert promtool("series", *times, "--match=temperature{floor='3'}", url) == (
        f'{{__name__="temperature", {labels[1:]}\n')
    assert promtool("labels", *times, url, "building").split() == ["north", "south"]


def test_a_query_that_is_too_large_is_refused(url: str) -> None:
    for query, step, reason in [
            ("count_values('value', max_over_time(temperature[1h]) + time())", 600, "MiB of memory"),
            ("count_over_time(vector(time())[5d:1s])", 10, "too many samples")]:
        status, answer = settled_call(url, "query_range", {"query": query, "start": END - 9000 * step,
                                                           "end": END, "step": step})
        assert status == 422 and reason in answer["error"]


def test_an_edit_of_the_bands_keeps_each_bands_own_rounds(clusters: Clusters) -> None:
    campus = hourly_campus()
    cluster = clusters.up(campus, "--replicas", 1)
    send_hours(cluster, range(10))
    campus["metrics"][0]["bands"] = [20]
    apply(cluster, campus)
    send_hours(cluster, range(10, 20))
    before, after = readings(range(10), ALL), readings(range(10, 20), ALL)
    query = 'sum by (band) (label_join(sum_over_time(temperature_band[1d]), "band", " ", "from", "below"))'
    assert values(cluster.api_urls()[0], query, ORIGIN + DAY, "band") == {
        "-Inf 20": sum(value < 20 for value in before + after),
        "20 +Inf": sum(value >= 20 for value in after),
        "20 24": sum(20 <= value < 24 for value in before), "24 +Inf": sum(value >= 24 for value in before)}


def test_the_same_request_follows_new_rounds_edits_and_its_token(clusters: Clusters) -> None:
    campus = hourly_campus()
    cluster = clusters.up(campus, "--replicas", 1)
    token = cluster.run("token", "add", "south", "--tag", "building=south").stdout.split()[-1]

    def counts(label: str = "building", token: Optional[str] = None) -> dict[str, float]:
        return values(cluster.api_urls()[0], f"sum by ({label}) (sum_over_time(temperature_count[1d]))",
                      ORIGIN + 9 * HOUR, label, token)

    for end in 9, 10, 11:
        send_hours(cluster, range(0 if end == 9 else end - 1, end))
        north, south = (len(readings(range(min(end, 10)), own)) for own in (NORTH, SOUTH))
        assert counts() == counts() == {"north": north, "south": south}
        assert counts(token=token) == {"south": south}
    assert counts("use") == {"": north + south}
    campus["segments"][2]["tags"]["use"] = "shop"
    apply(cluster, campus)
    assert counts("use") == {"": north, "shop": south}


def test_an_empty_replica_first_catches_up_and_one_without_a_majority_refuses(clusters: Clusters) -> None:
    cluster = clusters.up(hourly_campus())
    send_hours(cluster, range(500))
    question = {"query": "sum(sum_over_time(temperature_count[1y]))", "time": END}
    cluster.fault("kill", "collector-3")
    shutil.rmtree(cluster.nodes()["collector-3"]["data_dir"])
    cluster.run("start", "collector-3")
    (first,) = data(cluster.api_urls()[2], "query", question)["result"]
    assert int(first["value"][1]) == len(readings(range(500), ALL))
    for name in "collector-2", "collector-3":
        cluster.fault("kill", name)
    for path in "query", "labels":
        status, answer = call(cluster.api_urls()[0], path, question)
        assert (status, answer["errorType"]) == (503, "unavailable")


def example(kind: str, site: Cluster) -> str:
    """From the manual, with the site's own addresses and authority."""
    text = MANUAL.partition(f"```{kind}\n")[2].partition("```")[0]
    for number, replica in enumerate(site.api_urls(), start=1):
        text = text.replace(f"10.0.0.{number}:7401", replica.removeprefix("https://"))
    return re.sub(r"authority\.pem|read\.token", lambda name: f"{site.dir}/keys/{name[0]}", text)


def behind_haproxy(cleanup: ExitStack, site: Cluster, folder: Path) -> str:
    port = free_port()
    (folder / "haproxy.cfg").write_text(example("haproxy", site).replace(":9401", f":{port}"))
    spawn(cleanup, [SERVERS / "haproxy/usr/sbin/haproxy", "-q", "-n", "100", "-f", folder / "haproxy.cfg"])
    wait_until(lambda: is_listening(port), "HAProxy", 120)
    return f"http://127.0.0.1:{port}"


class Vmalert:
    def __init__(self, cleanup: ExitStack, folder: Path, *source: str) -> None:
        port = free_port()
        self.url = f"http://127.0.0.1:{port}"
        # It needs somewhere to send its alerts, and goes on when its own address refuses them.
        spawn(cleanup, ["vmalert", f"-rule={folder}/rules.yml", *source, "-evaluationInterval=1s",
                        f"-notifier.url={self.url}/none", f"-httpListenAddr=127.0.0.1:{port}",
                        f"-external.url={self.url}", "-loggerLevel=FATAL"])
        wait_until(lambda: is_listening(port), "vmalert", 120)

    def firing(self) -> dict[str, float]:
        alerts = get_json(f"{self.url}/api/v1/alerts")["data"]["alerts"] or []
        return {one["labels"]["floor"]: float(one["value"]) for one in alerts if one["state"] == "firing"}


def test_alerts_and_logins_hold_through_the_loss_of_the_leader(clusters: Clusters, machines: Machines,
                                                               cleanup: ExitStack, tmp_path: Path) -> None:
    origin = datetime.fromtimestamp(int(time.time()) - 2 * HOUR, timezone.utc)
    site = clusters.prepare(with_addresses({**hourly_campus(), "origin": origin.isoformat()}))
    site.run("init", site.campus_file)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()

    def send(hour: int, *by_floor: int) -> None:
        site.send((hour, name, by_floor[int(name[1]) - 1]) for name in sensor_names(site.campus()))

    # The newest round is an hour old, which is far past Prometheus's own lookback.
    send(0, 27, 21, 31)
    send(1, 28, 21, 30)
    token = site.run("token", "add", "north", "--tag", "building=north").stdout.split()[-1]
    (tmp_path / "token").write_text(token)
    (tmp_path / "rules.yml").write_text(json.dumps(
        {"groups": [{"name": "rooms", "rules": [{"alert": "TooWarm", "expr": "temperature > 26"}]}]}))
    proxy = behind_haproxy(cleanup, site, tmp_path)
    operators = Vmalert(cleanup, tmp_path, *example("sh", site).replace("\\", "").split()[5:])
    tenants = Vmalert(cleanup, tmp_path, f"-datasource.url={proxy}",
                      f"-datasource.bearerTokenFile={tmp_path}/token")
    wait_until(lambda: operators.firing() == {"1": 28, "3": 30}, "the operator's alerts", 120)
    wait_until(lambda: tenants.firing() == {"1": 28}, "the tenant's alert", 120)
    machines.processes[site.leader().removeprefix("collector-")].kill()
    send(2, 22, 29, 30)
    wait_until(lambda: tenants.firing() == {"2": 29}, "the alert to move", 120)

    def floors(password: str) -> Json:
        login = {"Authorization": "Basic " + b64encode(f"grafana:{password}".encode()).decode()}
        with request(f"{proxy}/api/v1/label/floor/values", login) as answer:
            return None if answer.status >= 500 else json.load(answer).get("data", answer.status)

    for password, expected in [(token, ["1", "2"]), ("wrong", 401),
                               ((site.dir / "keys" / "read.token").read_text().strip(), ["1", "2", "3"])]:
        assert wait_until(lambda: floors(password), "an answer", 120) == expected
