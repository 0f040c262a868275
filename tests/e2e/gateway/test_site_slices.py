"""Gateways that have only the files of their bundles."""
import shutil
import ssl
import urllib.error
import urllib.request
from contextlib import ExitStack
from typing import Optional

from bundle_steps import files_of, unpack
from clusters import Clusters, Machines
from gateway_harness import HTTP, Gateway, now_ms, round_at
from harness import Cluster, own_loopback, wait_until
from site_bundles import SENSORS, estate, start
from site_steps import apply, await_round, end, present, put

TOKEN = "keys/gateway.token"


def gateway_on(cleanup: ExitStack, site: Cluster, host: str, *segments: str) -> Gateway:
    machine = unpack(site, host)
    return Gateway(cleanup, machine, *segments[1:], *HTTP, "--lateness", 600, "--spool",
                   machine.dir / "spool", name=host, segment=segments[0])


def ask(site: Cluster, token: bytes, path: str, body: Optional[bytes] = None) -> tuple[int, bytes]:
    request = urllib.request.Request(site.api_urls()[0] + path, body,
                                     {"Authorization": f"Bearer {token.decode()}"})
    trust = ssl.create_default_context(cafile=site.dir / "keys/authority.pem")
    try:
        with urllib.request.urlopen(request, timeout=30, context=trust) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def sums(site: Cluster, *gateways: Gateway) -> dict[str, list[float]]:
    """Ends the gateways."""
    for gateway in gateways:
        gateway.hand_over()
    wait_until(lambda: all(row["status"] == "final" for row in site.results()), "every round to be final")
    found: dict[str, list[float]] = {}
    for row in site.results():
        if row["count"]:
            found.setdefault(row["group"]["id"], []).append(float(row["sum"]))
    return found


def test_a_gateway_learns_nothing_of_another_site(cleanup: ExitStack, clusters: Clusters,
                                                  machines: Machines) -> None:
    site = start(clusters, machines, estate())
    gateway = gateway_on(cleanup, site, "one", "north*").ready()
    token = files_of(site, "one")[TOKEN]
    for path in ("/v1/results", "/v1/latest", "/v1/status", "/v1/sensors", "/v1/silent", "/v1/ages",
                 "/v1/events", "/v1/sums", "/v1/rounds/0/missing", "/metrics", "/v1/hosts?segment=0"):
        assert ask(site, token, path)[0] == 403, path
    for path in "/v1/campus", "/v1/retire", "/v1/found", "/v1/hosts?segment=1":
        assert ask(site, token, path, b"")[0] == 403, path
    assert ask(site, token[:-1], "/v1/campus")[0] == 401
    assert ask(site, token, "/v1/hosts?segment=0", b"")[0] == 400  # Allowed, but no report.

    apply(site, estate({"north": ["north-x", "north-z"], "south": ["south-x", "north-y", "south-z"]}))
    put(gateway, **{"north-z": 1})
    fetched = ask(site, token, "/v1/campus")[1]
    assert ask(site, token, "/v1/campus?unless_version=1") == (200, fetched)
    assert ask(site, token, "/v1/campus?unless_version=2") == (200, b"")
    known = fetched + b"".join(files_of(site, "one").values())
    end(gateway)
    known += b"".join(file.read_bytes() for file in site.dir.with_name("one").rglob("*") if file.is_file())
    assert b"north-z" in fetched
    for secret in b"south", site.api_token().encode(), (site.dir / "keys/read.token").read_bytes():
        assert secret not in known
    assert ask(site, site.api_token().encode(), "/v1/campus", fetched)[0] == 400


def test_new_keys_revoke_the_token_of_their_machine_alone(clusters: Clusters, machines: Machines) -> None:
    site = start(clusters, machines, estate())
    stolen, other = files_of(site, "one")[TOKEN], files_of(site, "two")[TOKEN]
    site.run("rotate", "north")
    tokens = stolen, other, files_of(site, "one")[TOKEN]
    assert [ask(site, token, "/v1/campus")[0] for token in tokens] == [403, 200, 200]


def test_a_new_building_leaves_the_others_bundles_alone(cleanup: ExitStack, clusters: Clusters,
                                                        machines: Machines) -> None:
    site = start(clusters, machines, estate())
    before = {file.read_bytes() for file in site.dir.glob("bundles/*")}
    apply(site, estate({**SENSORS, "west": ["west-x"]}, one=["north*"], two=["south"], three=["west"]))
    site.run("rotate", "--token", "read")
    assert {file.stem for file in site.dir.glob("bundles/*") if file.read_bytes() not in before} == {
        own_loopback(0), own_loopback(3), "three"}
    put(gateway_on(cleanup, site, "one", "north*"), **{"north-x": 1})
    now = present(site)
    assert unpack(site, "two").send([(now, "south-x", 1)]) == {(now, "south-x"): "saved"}


def test_a_retry_of_a_moved_sensor_counts_once(cleanup: ExitStack, clusters: Clusters,
                                               machines: Machines) -> None:
    site = start(clusters, machines, estate())
    one, two = gateway_on(cleanup, site, "one", "north*"), gateway_on(cleanup, site, "two", "south")
    put(one, **{"north-x": 1})
    put(two, **{"south-x": 2})
    line = f"north-y value=3 {now_ms()}"
    assert one.write(line) == 204
    await_round(site, 2)
    apply(site, estate({"north": ["north-x"], "south": ["south-x", "north-y"]}))
    put(two, **{"north-y": 4})
    two.write(line)
    assert sums(site, one, two) == {"north-x": [1], "south-x": [2], "north-y": [3, 4]}


def test_a_gateway_delivers_a_segment_that_its_bundle_has_lost(cleanup: ExitStack, clusters: Clusters,
                                                               machines: Machines) -> None:
    site = start(clusters, machines, estate(one=["north", "south"]))
    one = gateway_on(cleanup, site, "one", "north", "south")
    put(one, **{"north-x": 1, "south-x": 2})
    late_ms = now_ms() + 100
    await_round(site, 3)
    one.crash()
    apply(site, estate(one=["north"], two=["south"]))
    one, two = gateway_on(cleanup, site, "one", "north"), gateway_on(cleanup, site, "two", "south")
    wait_until(lambda: two.write(f"south-x value=3 {late_ms}") == 204, f"round {round_at(site, late_ms)}")
    assert sums(site, one, two) == {"north-x": [1], "south-x": [2, 3]}


def test_a_spool_opens_on_a_machine_that_never_had_one_of_its_segments(
        cleanup: ExitStack, clusters: Clusters, machines: Machines) -> None:
    site = start(clusters, machines, estate(one=["north", "south"]))
    one = gateway_on(cleanup, site, "one", "north", "south")
    put(one, **{"north-x": 1, "south-x": 2})
    one.crash()
    apply(site, estate(renamed=["north"]))
    shutil.copy(site.dir / "bundles/renamed.bundle", site.dir / "bundles/one.bundle")
    one = gateway_on(cleanup, site, "one", "north")
    put(one, **{"north-y": 3})
    assert sums(site, one) == {"north-x": [1], "south-x": [2], "north-y": [3]}


def test_a_gateway_without_its_relay_hears_that_it_was_retired(cleanup: ExitStack, clusters: Clusters,
                                                               machines: Machines) -> None:
    site = start(clusters, machines, estate())
    gateway = gateway_on(cleanup, site, "two", "south")
    put(gateway, **{"south-x": 1})
    machines.processes["r-south"].kill()
    site.run("retire", "--segment", "south", "--force")
    gateway.logged("has been retired")
    assert gateway.write("south-x value=2") != 204
