"""InfluxDB's own clients, and requests as Telegraf makes them, against `grove gateway`."""
import json
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from influxdb import InfluxDBClient  # type: ignore[import]
from influxdb.exceptions import InfluxDBClientError  # type: ignore[import]

from clusters import Clusters
from payload_harness import Site

TOKEN = "a-secret-of-some-length"


def guarded_site(cleanup: ExitStack, clusters: Clusters, folder: Path, names: list[str]) -> tuple[Site, int]:
    site = Site(cleanup, clusters, {"temperature": names})
    (folder / "token").write_text(TOKEN)
    site.start("--influx", 0, "--token-file", folder / "token")
    return site, int(site.gateway.url().rsplit(":", 1)[1])


def test_the_python_client(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    names = ["hall", "left\\ wing", "a=b, c\\d", "zipped"]
    site, port = guarded_site(cleanup, clusters, tmp_path, names)

    def points(*sensors: str) -> list[dict[str, object]]:
        return [{"measurement": "air quality, indoors", "tags": {"sensor": name, "path": "C:\\"},
                 "time": int(time.time()) + 1, "fields": {"value": 21.5, "note": 'a "b"\nc\\', "on": True}}
                for name in sensors]

    with closing(InfluxDBClient("127.0.0.1", port, "anyone", "wrong", "db")) as stranger:
        assert stranger.ping().startswith("1.8")
        with pytest.raises(InfluxDBClientError, match="401"):
            stranger.write_points(points("hall"), time_precision="s")
    with closing(InfluxDBClient("127.0.0.1", port, "anyone", TOKEN, "db")) as client:
        client.create_database("db")
        assert client.get_list_database() == []
        assert client.write_points(points(*names[:3]), time_precision="s")
        with pytest.raises(InfluxDBClientError, match="precision=s"):
            client.write_points(points("zipped"))
        with pytest.raises(InfluxDBClientError, match="only takes writes"):
            client.query("SELECT * FROM air")
    with closing(InfluxDBClient("127.0.0.1", port, "anyone", TOKEN, "db", gzip=True)) as client:
        assert client.write_points(points("zipped"), time_precision="s")
    site.expect({name: "21.5" for name in names})


def test_the_influx_shell(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site, port = guarded_site(cleanup, clusters, tmp_path, ["hall", "lab"])

    def influx(*words: object) -> str:
        login = ["-host", "127.0.0.1", "-port", port, "-username", "anyone", "-password", TOKEN]
        return subprocess.check_output(["influx", *map(str, [*login, *words])], text=True,
                                       stderr=subprocess.STDOUT, timeout=60)

    assert "ERR" not in influx("-database", "db", "-execute", "INSERT air,sensor=hall value=21i")
    (tmp_path / "export").write_text("# DDL\nCREATE DATABASE db\n# DML\n# CONTEXT-DATABASE: db\n"
                                     f"air,sensor=lab value=22 {int(time.time()) + 1}\n")
    assert "Failed 0 inserts" in influx("-import", "-path", tmp_path / "export", "-precision", "s")
    site.expect({"hall": "21", "lab": "22"})


def test_probes_logins_paths_and_error_bodies(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site, _ = guarded_site(cleanup, clusters, tmp_path, ["a", "b", "c", "d", "e"])
    request = site.gateway.request
    probes = ("/ping", "/ping?verbose=true", "/health", "/ready")
    assert [request(path)[0] for path in probes] == [204, 200, 200, 200]
    assert json.loads(request("/health")[1])["status"] == "pass"

    bearer = {"Authorization": f"Bearer {TOKEN}"}
    at = int(time.time()) + 1
    assert request(f"/write?db=x&u=anyone&p={TOKEN}", "a value=1")[0] == 204
    assert request("/write?db=x&u=anyone&p=wrong", "e value=9")[0] == 401
    assert request("/api/v2/write", "b value=2", {"Authorization": f"Token anyone:{TOKEN}"})[0] == 204
    assert request("/api/v3/write_lp?db=x", f"c value=3 {at}", bearer)[0] == 204
    assert request("/api/v3/write_lp?precision=millisecond", f"d value=4 {at}000", bearer)[0] == 204
    assert request("/api/v3/write_lp?accept_partial=false", "e value=9\nnonsense", bearer)[0] == 400

    for token, status, code in [("wrong", 401, "unauthorized"), (TOKEN, 400, "invalid")]:
        answered, body = request("/api/v2/write", "nonsense", {"Authorization": f"Token {token}"})
        assert (answered, json.loads(body)["code"]) == (status, code) and json.loads(body)["message"]
    assert "partial write: line 1" in json.loads(request("/write", "nonsense", bearer)[1])["error"]
    site.expect({"a": "1", "b": "2", "c": "3", "d": "4"})


def test_only_a_line_with_nothing_usable_spoils_the_status(cleanup: ExitStack, clusters: Clusters) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall", "lab", "lab.return", "loft", "roof", "shed"]})
    site.start("--influx", 0, "--device", "{id}")
    assert site.gateway.write(
        '°F,domain=sensor,id=hall value=68,friendly_name_str="Hall",device_class_str="temperature"',
        "air,id=lab temperature=22,return=-3276.8,rssi=-70i",
        "air,id=loft,note=left\\\\ wing value=23",
        'opcua,id=roof value=24,Quality="OK (0x0)"') == 204
    bad = 'opcua,id=shed value=35,Quality="BadSensorFailure (0x808C0000)"'
    status, body = site.gateway.request("/write", bad)
    assert status == 400 and "refused:bad_quality" in body and "BadSensorFailure" in body
    refused = site.expect({"hall": "20", "lab": "22", "loft": "23", "roof": "24"})
    assert refused["lab.return"]["verdict"] == "refused:out_of_range"
