"""Throwaway machines, each with a real systemd. They share this machine's loopback."""
import os
import shlex
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Optional

import pytest

from harness import ROOT, wait_until


def own_control_group() -> Optional[Path]:
    mounts = [line.split()[1] for line in Path("/proc/mounts").read_text().splitlines()
              if " cgroup2 " in line]
    own = Path("/proc/self/cgroup").read_text().rpartition("0::/")[2].strip()
    return Path(mounts[0]) / own if mounts else None


def remove_control_group(group: Path) -> None:
    wait_until(lambda: "populated 0" in (group / "cgroup.events").read_text(), "the machine to end")
    for folder, _, _ in os.walk(group, topdown=False):
        os.rmdir(folder)


class Machine:
    def __init__(self, cleanup: ExitStack, folder: Path) -> None:
        parent = own_control_group()
        if parent is None or not os.access(parent, os.W_OK) or os.geteuid() != 0:
            pytest.skip("a machine needs root, namespaces and control groups")
        group = parent / f"grove-test-{folder.name}"
        group.mkdir()
        cleanup.callback(remove_control_group, group)
        folder.mkdir(parents=True)
        boot = ["unshare", "--mount", "--pid", "--cgroup", "--uts", "--ipc", "--kill-child",
                "bash", str(ROOT / "tests/e2e/boot_machine.sh"), str(folder)]
        holder = cleanup.enter_context(subprocess.Popen(["sh", "-c", 'echo $$ > "$0" && exec "$@"',
                                                         str(group / "cgroup.procs"), *boot]))
        cleanup.callback(holder.kill)
        children = Path(f"/proc/{holder.pid}/task/{holder.pid}/children")
        self.init = int(wait_until(children.read_text, "the machine to start"))
        self.root = Path(f"/proc/{self.init}/root")
        # Until then its root is this machine's, where no command may run.
        wait_until(lambda: Path(f"/proc/{self.init}/comm").read_text() == "systemd\n", "its systemd")
        self.enter = ["nsenter", "--target", str(self.init), "--mount", "--pid", "--uts", "--ipc",
                      "--root", "--wd", "env", "-i",
                      "PATH=/usr/sbin:/usr/bin:/sbin:/bin", "HOME=/root", "LANG=C.UTF-8"]
        wait_until(lambda: self.run("systemctl", "start", "systemd-journald", check=False).returncode == 0,
                   "its journal")

    def run(self, *command: str, stdin: str = "", check: bool = True) -> "subprocess.CompletedProcess[str]":
        done = subprocess.run([*self.enter, *command], input=stdin, text=True,
                              capture_output=True, timeout=60)
        assert done.returncode == 0 or not check, done.stderr
        return done

    def units(self) -> dict[str, int]:
        """The process of each of Grove's units that runs."""
        shown = self.run("systemctl", "show", "--property=Id,MainPID", "grove-*").stdout
        units = [dict(line.split("=") for line in block.splitlines())
                 for block in shown.split("\n\n") if block]
        return {unit["Id"].removesuffix(".service"): int(unit["MainPID"])
                for unit in units if unit["MainPID"] != "0"}


class Fleet:
    def __init__(self, cleanup: ExitStack, folder: Path, hosts: list[str]) -> None:
        self.folder = folder
        self.machines = {host: Machine(cleanup, folder / host) for host in hosts}
        # Stands in for ssh, whose last two arguments are the host and the command.
        self.ssh = folder / "ssh"
        cases = "".join(f'{host}) exec {shlex.join(machine.enter)} sh -c "${{@: -1}}";;\n'
                        for host, machine in self.machines.items())
        self.ssh.write_text(f'#!/bin/bash\ncase "${{@: -2:1}}" in\n{cases}esac\nexit 255\n')
        self.ssh.chmod(0o755)

    def play(self, site: Path, *variables: str) -> str:
        """Runs the example playbook."""
        settings = {"ANSIBLE_SSH_EXECUTABLE": str(self.ssh), "ANSIBLE_SSH_TRANSFER_METHOD": "piped",
                    "ANSIBLE_PIPELINING": "1", "ANSIBLE_PYTHON_INTERPRETER": "/usr/bin/python3",
                    "ANSIBLE_HOME": str(self.folder / "ansible"), "LC_ALL": "C.UTF-8"}
        variables += (f"site={site}", "ansible_user=root", "ansible_become=false")
        options = [f"--extra-vars={variable}" for variable in variables]
        done = subprocess.run(["ansible-playbook", ROOT / "examples/ansible/grove.yml", *options], input="",
                              env={**os.environ, **settings}, text=True, capture_output=True, timeout=600)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def units(self) -> dict[str, int]:
        return {unit: pid for machine in self.machines.values() for unit, pid in machine.units().items()}
