"""A campus's "backup_folder", on a machine with the package and systemd."""
import json
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from fleet import Fleet
from harness import Json, own_loopback, small_campus, wait_until

FOLDER = "/srv/grove's 100% \"backups\""


def test_a_bundle_sets_and_stops_the_timer(clusters: Clusters, cleanup: ExitStack, package: Path,
                                           tmp_path: Path) -> None:
    host = own_loopback(0)
    fleet, site = Fleet(cleanup, tmp_path / "fleet", [host]), clusters.prepare()
    machine = fleet.machines[host]
    site.prefix = ["env", f"PATH={fleet.path}"]
    campus: Json = {**small_campus(floors=1), "addresses": {"collector": host, "f1": f"{host}:7500"}}
    site.campus_file.write_text(json.dumps({**campus, "backup_folder": FOLDER}))
    site.run("init", site.campus_file, "--replicas", 1)
    fleet.play(site.dir, f"package={package}")
    site.first_status()

    def timer_state() -> list[str]:
        return [machine.run("systemctl", question, "grove-backup@1.timer", check=False).stdout.strip()
                for question in ("is-enabled", "is-active")]

    assert timer_state() == ["enabled", "active"]
    for _ in range(2):
        machine.run("systemctl", "start", "grove-backup@1.service")
    assert (machine.root / FOLDER[1:] / "replica-1/blocks/manifest").exists()

    def problems() -> list[str]:
        return [problem for problem in site.status()["problems"] if "daily backup" in problem]

    assert not problems()
    machine.run("touch", "--date=2 days ago", "/var/lib/grove/replicas/1/last-backup")
    wait_until(lambda: "replica 1 has not been made for 4" in str(problems()), "an overdue backup")
    machine.run("chmod", "0", FOLDER)
    machine.run("systemctl", "start", "--no-block", "grove-backup@1.service")
    wait_until(lambda: "Permission denied" in str(problems()), "the failure")
    machine.run("chmod", "700", FOLDER)
    machine.run("systemctl", "restart", "grove-backup@1.service")
    wait_until(lambda: not problems(), "the next backup")

    site.campus_file.write_text(json.dumps(campus))
    site.run("apply", site.campus_file)
    assert "grove-backup@1.timer stopped" in site.run("install").stdout
    assert timer_state() == ["disabled", "inactive"]
