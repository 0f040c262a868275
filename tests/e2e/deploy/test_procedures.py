"""The manual's numbered steps work as they are printed. printed_deployment.py says on what they run."""
import json
import re
import shutil
from contextlib import ExitStack
from pathlib import Path

from manual_pages import numbered_steps
from printed_deployment import HOSTS, REPLICAS, WORK, Example, nothing, shell


def back_up_every_day(example: Example) -> None:
    def mount_disks() -> None:
        for host in REPLICAS:
            example.fleet.machines[host].run("mount", "--mkdir", "-t", "tmpfs", "-o", "mode=755", "none",
                                             "/srv/backups")

    def add_setting() -> None:
        setting, = re.findall("`(.*?)`", numbered_steps("backup.md", "Back up every day")[1].text)
        file = example.work / "campus.json"
        file.write_text(json.dumps(json.loads(file.read_text()) | json.loads(f"{{{setting}}}")))

    example.follow("backup.md", "Back up every day",
                   {"mount": mount_disks, "to the campus file": add_setting})
    for number, host in enumerate(REPLICAS, 1):
        assert (example.fleet.machines[host].root / f"srv/backups/replica-{number}/blocks/manifest").exists()


def replace_machine(example: Example, host: str, heading: str) -> None:
    example.fleet.machines[host].destroy()
    example.publish()
    example.follow("operations.md", heading, {"Prepare a new machine": lambda: example.prepare_new([host])})
    example.await_two_copies()


def restore_on_new_machines(example: Example) -> None:
    for host in REPLICAS:
        example.fleet.machines[host].destroy()
    example.publish()
    example.follow("backup.md", "Restore", {
        "machine is new": lambda: example.prepare_new(REPLICAS),
        **dict.fromkeys(["Start the hosts", "Restart every source", "tenants"], nothing)})


def test_the_life_of_a_deployment(cleanup: ExitStack, package: Path, tmp_path: Path) -> None:
    example = Example(cleanup, tmp_path, package)
    example.deploy()
    example.start_devices()
    example.publish_and_check()
    back_up_every_day(example)
    replace_machine(example, REPLICAS[2], "A replica's machine")
    example.publish_and_check()
    replace_machine(example, HOSTS[0], "A relay's or a gateway's machine")
    example.publish_and_check()
    # To the same release here, and from the last one in test_printed_upgrade.py. Step 2 takes the backup.
    example.upgrade(package)

    # The backup lacks this edit and these readings, so they have to come back from `site` and the gateway.
    example.follow("deploy.md", "Changing the campus")
    example.publish_and_check()
    assert "2" in example.floors().values()
    restore_on_new_machines(example)
    example.check()


def test_a_deployment_without_systemd(cleanup: ExitStack, package: Path, tmp_path: Path) -> None:
    example = Example(cleanup, tmp_path, package)
    example.describe()
    shell(example.own, numbered_steps("deploy.md", "Install")[0].commands)
    _, unpack, list_programs, _, found = numbered_steps("deploy.md", "Without systemd")
    for host, machine in example.fleet.machines.items():
        (machine.root / WORK).mkdir()
        shutil.copy(example.work / f"site/bundles/{host}.bundle", machine.root / WORK / "machine.bundle")
        shell(machine, unpack.commands)
        for command in shell(machine, list_programs.commands).splitlines():
            shell(machine, f"setsid --fork {command} &>> log")
    shell(example.own, found.commands)
    example.start_devices()
    example.publish_and_check()
