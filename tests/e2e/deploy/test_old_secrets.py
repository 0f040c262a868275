"""A secret that was replaced works nowhere, and a rotation that fails changes nothing."""
import base64
import json
import shutil
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from clusters import Clusters, Machines
from gateway_harness import make_certificate
from grove_client import Sender
from harness import GROVE, Cluster, Json, small_campus, wait_until, with_addresses
from key_rotation import accepts, reload
from page_certificates import started


def head_of_retiring(token: str, body: bytes) -> bytes:
    return (f"POST /v1/retire?dry_run=true HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n").encode()


def test_a_request_that_is_under_way_does_not_outlive_its_token(clusters: Clusters) -> None:
    """Requests are sent faster than they are answered, so the replica never waits for one."""
    site = clusters.up(None, "--replicas", 1)
    host, port = site.api_urls()[0].removeprefix("http://").split(":")
    body = b'{"segments": ["bus1"]}'
    requests = (head_of_retiring(site.api_token(), body) + body) * 500
    with socket.create_connection((host, int(port)), timeout=30) as busy:
        busy.sendall(requests)
        assert busy.recv(12) == b"HTTP/1.1 200"
        rotation = subprocess.Popen([GROVE, "rotate", "--token", "api", "--dir", site.dir])
        busy.setblocking(False)
        unsent = b""

        def has_closed() -> bool:
            nonlocal unsent
            try:
                with suppress(BlockingIOError):
                    while True:
                        unsent = unsent or requests
                        unsent = unsent[busy.send(unsent):]
                return not busy.recv(1 << 18)
            except BlockingIOError:
                return False
            except ConnectionError:
                return True

        wait_until(has_closed, "the connection to close")
        assert rotation.wait() == 0


def test_an_open_connection_does_not_outlive_its_authority(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(small_campus(floors=2), "--replicas", 1)
    copy = shutil.copytree(site.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "logs"))
    request = subprocess.run(["openssl", "req", "-new", "-key", copy / "segments/bus1/key.pem", "-subj",
                              "/OU=source/CN=bus1/generationQualifier=9"], check=True, capture_output=True)
    subprocess.run(["openssl", "x509", "-req", "-days", "2", "-CA", copy / "keys/authority.pem", "-CAkey",
                    copy / "keys/authority.key", "-out", copy / "segments/bus1/certificate.pem"],
                   input=request.stdout, check=True, capture_output=True)
    sender = Sender(copy, ["f1-t.0"])
    try:
        assert sender.send(0, [1]).wait(30).unsaved == {}
        site.run("rotate", "--authority")
        wait_until(lambda: "took the new" in (site.dir / "logs/f1.log").read_text(), "the relay to reload")
        sender.send(1, [1])
        assert set(site.send([(1, "f1-t.1", 5), (2, "f1-t.1", 5)]).values()) == {"saved"}
        assert [row["count"] for row in site.results("--from", 1, "--to", 2) if row["count"]] == [1]
    finally:
        sender.abandon()


def test_a_name_that_returns_gets_the_present_authority(clusters: Clusters) -> None:
    site = clusters.up(small_campus(floors=2), "--replicas", 1)
    site.campus_file.write_text(json.dumps(small_campus(floors=1)))
    site.run("apply", site.campus_file)
    site.run("rotate", "--authority")
    site.campus_file.write_text(json.dumps(small_campus(floors=2)))
    site.run("apply", site.campus_file)
    assert len({file.read_text() for file in site.dir.rglob("authority.pem")}) == 1
    assert site.send([(5, "f2-t.0", 1)]) == {(5, "f2-t.0"): "saved"}


def test_a_rotation_without_the_authoritys_key_changes_nothing(clusters: Clusters) -> None:
    site = clusters.up(small_campus(floors=1), "--replicas", 1)
    (site.dir / "keys/authority.key").unlink()
    before = {file: file.read_text() for file in site.dir.rglob("*.pem")}
    assert "authority.key" in site.run("rotate", "--all-keys", check=False).stderr
    assert {file: file.read_text() for file in site.dir.rglob("*.pem")} == before
    site.run("rotate", "--authority")
    site.send_and_check(range(2))


def test_a_bad_site_certificate_is_refused_and_keeps_no_token_alive(clusters: Clusters, machines: Machines,
                                                                    tmp_path: Path) -> None:
    site = started(clusters, machines, "localhost")
    old_token, folder = site.api_token(), site.dir / "replicas/1"
    site.run("rotate", "--token", "api")
    shutil.copy(make_certificate(tmp_path)[0], folder / "site.pem")
    shutil.copy(folder / "key.pem", folder / "site.key")
    for command in ["apply", str(site.campus_file)], ["rotate", "--token", "read"], ["revoke"]:
        assert "site.key" in site.run(*command, check=False).stderr
    for file in list(folder.glob("site.*")):
        shutil.move(file, machines.root / "1")
    site.run("revoke")
    reload(site, machines)
    wait_until(lambda: accepts(site, site.api_token()) == [True], "the new token to work")
    assert accepts(site, old_token) == [False]


def versions(site: Cluster) -> dict[str, int]:
    bundles = site.dir.glob("bundles/*.bundle")
    return {file.name: json.loads(file.read_text())["campus_version"] for file in bundles}


def test_a_bundle_with_newer_secrets_has_a_higher_version(clusters: Clusters) -> None:
    site = clusters.prepare(with_addresses(small_campus(floors=1)))
    site.run("init", site.campus_file)
    replicas = [file.name for file in site.dir.glob("bundles/*.bundle") if "api.token" in file.read_text()]
    assert len(replicas) == 3
    for command in ["rotate", "--token", "api"], ["revoke"]:
        before = versions(site)
        site.run(*command)
        assert versions(site) == {**before, **{name: before[name] + 1 for name in replicas}}


def test_a_bundle_that_shuts_a_neighbours_key_out_has_a_higher_version(clusters: Clusters,
                                                                       machines: Machines) -> None:
    site = started(clusters, machines, "localhost")
    site.run("rotate", "--token", "api")  # The bundle's version is then ahead of the campus's.
    before = versions(site)
    site.run("rotate", "f1")
    assert versions(site)["localhost.bundle"] > before["localhost.bundle"]


def test_a_gateway_gets_the_new_key_of_a_segment_that_was_emptied(clusters: Clusters,
                                                                  machines: Machines) -> None:
    """Its spool may still hold that segment's readings."""
    site = started(clusters, machines, "localhost")
    campus = site.campus()
    first = campus["segments"][0]
    second = {**first, "name": "second", "sensors": [{"name": "x", "metric": "temperature"}]}
    emptied: Json = {**second, "sensors": []}
    for segments, served in ([first, second], ["bus1", "second"]), ([first, emptied], ["bus1"]):
        gateways = [{"name": "g", "host": "localhost", "segments": served, "options": []}]
        site.campus_file.write_text(json.dumps({**campus, "segments": segments, "gateways": gateways}))
        site.run("apply", site.campus_file)
    site.run("rotate", "--all-keys")
    files = json.loads((site.dir / "bundles/localhost.bundle").read_text())["files"]
    key = "segments/second/key.pem"
    assert base64.b64decode(files[key]) == (site.dir / key).read_bytes()
