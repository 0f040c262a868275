"""From the lists to a running fleet, and its life afterwards, with the package, Ansible, ssh and systemd."""
import json
import re
import shutil
import ssl
import subprocess
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from fleet import Fleet
from gateway_harness import free_port, make_certificate
from harness import Cluster, Json, grove, own_loopback, small_campus, wait_until

HOSTS = [own_loopback(index) for index in range(3)]


def write_lists(folder: Path, floors: list[str], gateway_port: int) -> list[Path]:
    """Each machine has a replica and a floor's relay, and the first has a gateway for all floors."""
    lists = {
        "points.csv": ["sensor,metric,relay,floor,min,max,resolution"]
        + [f"t{index},temperature,{floor},{index},-40,125,0.01" for index, floor in enumerate(floors)],
        "links.csv": ["a,b,mbps"] + [f"{floor},collector,10" for floor in floors],
        "machines.csv": ["name,address,segments,options"]
        + [f"collector-{index + 1},{host}" for index, host in enumerate(HOSTS)]
        + [f"{floor},{host}:7500" for floor, host in zip(floors, HOSTS)]
        + [f"main hall,{HOSTS[0]} only,*-bus;{floors[1]}-bus,--influx {gateway_port} --lateness 1"]}
    for name, lines in lists.items():
        (folder / name).write_text("\n".join(lines) + "\n")
    return [folder / name for name in lists]


def write_and_read(site: Cluster, port: int, sensor: str, value: int, host: str = "127.0.0.1") -> None:
    def is_taken() -> bool:
        try:
            urllib.request.urlopen(f"http://{host}:{port}/write",
                                   f"air,sensor={sensor} value={value}".encode())
        except OSError:
            return False
        return True

    wait_until(is_taken, f"the gateway to take {sensor}")
    wait_until(lambda: [row["count"] for row in site.results("--final") if row["mean"] == value] == [1],
               f"the reading of {sensor} to be final")


def test_an_edit_visits_only_the_machines_that_need_it(clusters: Clusters, cleanup: ExitStack, package: Path,
                                                       tmp_path: Path) -> None:
    fleet, site, port = Fleet(cleanup, tmp_path / "fleet", HOSTS), clusters.prepare(), free_port()
    site.prefix = ["env", f"PATH={fleet.path}"]
    campus: Json = {
        **small_campus(floors=2), "round_ms": 200,
        "addresses": {"collector": HOSTS[0], "f1": HOSTS[1], "f2": f"{HOSTS[1]}:7500"},
        "gateways": [{"name": "g", "host": HOSTS[2], "segments": ["bus*"],
                      "options": ["--influx", f"{HOSTS[2]}:{port}", "--lateness", 1]}]}
    site.campus_file.write_text(json.dumps(campus))
    site.run("init", site.campus_file, "--replicas", 1)
    assert "failed on 3 of the machines" in site.run("install", check=False).stderr  # They lack the package.
    fleet.play(site.dir, f"package={package}")

    def visited() -> list[str]:
        return sorted(set(re.findall(r"^([\d.]+):", site.run("install").stdout, re.MULTILINE)))

    def listed() -> list[str]:
        site.campus_file.write_text(json.dumps(campus))
        return re.findall(r"([\d.]+)\.bundle", site.run("apply", site.campus_file).stdout)

    assert visited() == HOSTS
    write_and_read(site, port, "f1-t.0", 21, HOSTS[2])
    first, second = campus["segments"]
    first["sensors"][0]["count"] = 1
    second["sensors"] += [{"name": name, "metric": "temperature"} for name in ("f1-t.1", "hall")]
    assert listed() == visited() == []
    write_and_read(site, port, "f1-t.1", 22, HOSTS[2])
    fleet.machines[HOSTS[2]].run("systemctl", "restart", "grove-gateway@g")
    write_and_read(site, port, "hall", 23, HOSTS[2])

    roof = {"name": "roof", "metric": "temperature"}
    campus["segments"].append({**first, "name": "bus3", "sensors": [roof]})
    assert listed() == visited() == HOSTS  # A restored replica must wait for the new segment's gateway.
    write_and_read(site, port, "roof", 24, HOSTS[1])  # The reserve.
    second["sensors"].append({"name": "wing", "metric": "temperature", "count": 40})
    assert listed() == [HOSTS[1]]

    addresses = campus["addresses"]
    addresses["f1"], addresses["f2"] = addresses["f2"], addresses["f1"]  # Each wants a port that is in use.
    assert listed() == visited()
    fleet.machines[HOSTS[2]].run("systemctl", "restart", "grove-gateway@g")
    write_and_read(site, port, "hall", 25, HOSTS[2])


def test_a_fleet_is_installed_grows_gets_new_keys_and_shrinks(clusters: Clusters, cleanup: ExitStack,
                                                              package: Path, tmp_path: Path) -> None:
    fleet, site, port = Fleet(cleanup, tmp_path / "fleet", HOSTS), clusters.prepare(), free_port()
    site.campus_file.unlink()
    floors = ["f1", "Étage 2", "f3"]
    grove("import", *write_lists(tmp_path, floors[:2], port), "--group-by", "floor", "--round-ms", 200,
          "-o", site.campus_file)
    site.run("init", site.campus_file)
    fleet.play(site.dir, f"package={package}")
    site.first_status()
    units = fleet.units()
    assert sorted(units) == ["grove-collector@1", "grove-collector@2", "grove-collector@3",
                             "grove-gateway@main_20hall", "grove-relay@_C3_89tage_202", "grove-relay@f1"]
    write_and_read(site, port, "t1", 21)
    first, _, last = fleet.machines.values()
    assert first.run("systemctl", "is-enabled", "grove-gateway@main_20hall").stdout == "enabled\n"
    assert [path.name for path in (last.root / "var/lib/grove").glob("*/*")] == ["3"]

    def install(host: str, *options: str, bundle: str = "") -> "subprocess.CompletedProcess[str]":
        bundle = bundle or (site.dir / f"bundles/{host}.bundle").read_text()
        return fleet.machines[host].run("grove", "install", "-", *options, stdin=bundle, check=False)

    assert install(HOSTS[0]).stdout == "Nothing changed.\n"
    first_bundle = (site.dir / f"bundles/{HOSTS[0]}.bundle").read_text()

    grove("import", *write_lists(tmp_path, floors, port), "-o", site.campus_file)
    assert "grove-relay@f3" in site.run("apply", site.campus_file).stdout
    write_and_read(site, port, "t0", 22)
    site.run("rotate", "--all-keys", "--token", "api", "--token", "read")
    fleet.play(site.dir)
    unrevoked_bundle = (site.dir / f"bundles/{HOSTS[0]}.bundle").read_text()
    site.run("revoke")
    assert [install(host).returncode for host in HOSTS] == [0, 0, 0]
    write_and_read(site, port, "t2", 23)
    write_and_read(site, port, "t0", 24)
    assert fleet.units().items() > units.items(), "a unit was restarted"
    assert "is from version 1" in install(HOSTS[0], bundle=first_bundle).stderr
    assert "is from version" in install(HOSTS[0], bundle=unrevoked_bundle).stderr

    def apply(**fields: object) -> None:
        site.campus_file.write_text(json.dumps({**site.campus(), **fields}))
        site.run("apply", site.campus_file)

    gateway = site.campus()["gateways"][0]
    apply(gateways=[{**gateway, "options": ["--no-such-option"]}])
    assert "--no-such-option" in install(HOSTS[0]).stderr
    apply(gateways=[gateway])
    assert "grove-gateway@main_20hall" in install(HOSTS[0]).stdout
    write_and_read(site, port, "t1", 25)

    port = free_port()
    apply(gateways=[{**gateway, "hosts": HOSTS[1:2], "options": ["--influx", port, "--lateness", 1]}])
    assert "grove-gateway@main_20hall started" in install(HOSTS[1]).stdout
    assert "delivers its spool" in install(HOSTS[0]).stdout
    write_and_read(site, port, "t1", 26)
    apply(gateways=[])
    assert "delivers its spool" in install(HOSTS[1]).stdout
    wait_until(lambda: site.status()["sensors"]["expected"] == 0, "the gateway's goodbye")
    grove("import", *write_lists(tmp_path, floors[:2], port)[:2], "-o", site.campus_file)
    apply()
    assert "grove-relay@f3 stopped" in install(HOSTS[2]).stdout
    assert "grove-collector@3 restarted" in install(HOSTS[2], "--restart").stdout

    # The last machine gets a new address, and so a new bundle beside its emptied one.
    new_host = own_loopback(9)
    apply(addresses={**site.campus()["addresses"], "collector-3": new_host})
    new_bundle = (site.dir / f"bundles/{new_host}.bundle").read_text()
    assert "restarted" in install(HOSTS[2], bundle=new_bundle).stdout
    assert [install(host).returncode for host in HOSTS] == [0, 0, 0]
    wait_until(lambda: site.run("status").stdout.count(", follower") == 2, "the replica at its new address")
    assert sorted(fleet.units()) == sorted(set(units) - {"grove-gateway@main_20hall"})
    assert site.results("--window", "all", "--group-by", "")[0]["count"] == 6


def test_a_site_certificate_that_is_removed_is_served_no_more(clusters: Clusters, cleanup: ExitStack,
                                                              package: Path, tmp_path: Path) -> None:
    fleet, site = Fleet(cleanup, tmp_path / "fleet", HOSTS[:1]), clusters.prepare()
    site.prefix = ["env", f"PATH={fleet.path}"]
    addresses = {"collector": HOSTS[0], "f1": f"{HOSTS[0]}:7500"}
    site.campus_file.write_text(json.dumps({**small_campus(floors=1), "addresses": addresses}))
    site.run("init", site.campus_file, "--replicas", 1)
    certificate, key = make_certificate(tmp_path)
    own = [Path(shutil.copy(certificate, site.dir / "replicas/1/site.pem")),
           Path(shutil.copy(key, site.dir / "replicas/1/site.key"))]
    fleet.play(site.dir, f"package={package}")
    site.first_status()
    site.run("apply", site.campus_file)
    site.run("install")

    def is_served() -> bool:
        return ssl.get_server_certificate((HOSTS[0], 7401)) == certificate.read_text()

    wait_until(is_served, "the site's certificate")
    for file in own:
        file.unlink()
    site.run("apply", site.campus_file)
    site.run("install")
    wait_until(lambda: not is_served(), "the replica's own certificate")
    assert not list(fleet.machines[HOSTS[0]].root.glob("var/lib/grove/replicas/1/site.*"))


def test_an_old_copy_of_the_directory_brings_no_revoked_token_back(clusters: Clusters, cleanup: ExitStack,
                                                                   package: Path, tmp_path: Path) -> None:
    fleet, site = Fleet(cleanup, tmp_path / "fleet", HOSTS[:1]), clusters.prepare()
    site.prefix = ["env", f"PATH={fleet.path}"]
    campus = {**small_campus(floors=1), "addresses": {"collector": HOSTS[0], "f1": f"{HOSTS[0]}:7500"}}
    site.campus_file.write_text(json.dumps(campus))
    site.run("init", site.campus_file, "--replicas", 1)
    fleet.play(site.dir, f"package={package}")
    site.first_status()
    copy = Cluster(shutil.copytree(site.dir, tmp_path / "copy"), site.campus_file, site.prefix)
    leaked = (site.dir / "keys/read.token").read_text()
    accepted = fleet.machines[HOSTS[0]].root / "var/lib/grove/replicas/1/read.token"
    for command in ["rotate", "--token", "read"], ["install"], ["revoke"], ["install"]:
        site.run(*command)
    for grace_s, directory in (61, site), (62, site), (63, copy):
        site.campus_file.write_text(json.dumps({**campus, "grace_s": grace_s}))
        directory.run("apply", site.campus_file)
    refusal = copy.run("install", check=False)
    assert leaked not in accepted.read_text()
    assert refusal.returncode != 0 and "revoked" in refusal.stdout + refusal.stderr
    for command in ["rotate", "--token", "read"], ["revoke"], ["install"]:
        copy.run(*command)
    assert accepted.read_text() == (copy.dir / "keys/read.token").read_text()
