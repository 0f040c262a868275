"""A gateway reports success only for what it carries out."""
import http.client
import json
from contextlib import ExitStack, closing
from urllib.parse import urlencode, urlsplit

from clusters import Clusters
from second_hosts import host
from site_steps import campus_of

HARMLESS = {'CREATE DATABASE "a;b"': 1, "create database site;": 1, " SHOW DATABASES ; CREATE DATABASE x": 2,
            "CREATE DATABASE IF NOT EXISTS x": 1}
REFUSED = ["DELETE FROM x", "DROP MEASUREMENT x", "drop database site", "SELECT * FROM x", "",
           "SHOW MEASUREMENTS", "CREATE DATABASE x; DROP SERIES FROM x", "/* first */ DELETE FROM x",
           "CREATE USER u WITH PASSWORD 'p'", "CREATE DATABASE x WITH DURATION 1d",
           "ALTER RETENTION POLICY autogen ON x DURATION 1h"]
OTHER_PATHS = ["/api/v2/delete", "/api/v2/query", "/api/v2/buckets", "/api/v3/query_sql",
               "/api/v3/configure/database"]


def test_only_statements_that_writers_need_succeed(cleanup: ExitStack, clusters: Clusters) -> None:
    gateway = host(cleanup, clusters.up(campus_of({"s": ["x"]}), "--replicas", 1), "gateway", "s").ready()

    def answers(statement: str) -> list[tuple[int, str]]:
        form = urlencode({"q": statement})
        return [gateway.request(f"/query?{form}"), gateway.request(f"/query?{form}", ""),
                gateway.request("/query?db=site", form)]

    def status_of(method: str, path: str) -> int:
        with closing(http.client.HTTPConnection(urlsplit(gateway.url()).netloc, timeout=30)) as connection:
            connection.request(method, path)
            return connection.getresponse().status

    for statement in REFUSED:
        assert [status for status, _ in answers(statement)] == [400] * 3, statement
    for statement, count in HARMLESS.items():
        for status, body in answers(statement):
            assert (status, len(json.loads(body)["results"])) == (200, count), statement
    assert gateway.request("/query?q=SHOW+DATABASES", "q=DELETE+FROM+x")[0] == 400
    assert gateway.request("/query?q=SHOW+DATABASES", "DROP USER u", {"Content-Type": "text/plain"})[0] == 415
    for method in "DELETE", "PUT", "PATCH":
        for path in "/query", "/write", "/api/v2/write", "/ping", "/health", "/ready", "/metrics":
            assert status_of(method, path) == 405, (method, path)
    for path in OTHER_PATHS:
        assert {status_of(method, path) for method in ("GET", "POST", "DELETE")} == {404}, path
