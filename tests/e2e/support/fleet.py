"""Throwaway machines, each with a real systemd and ssh server. They share this machine's loopback."""
import ctypes
import itertools
import os
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator, Optional

import pytest

from gateway_harness import free_port
from harness import ROOT, SERVERS, wait_until

OPERATOR = "grove-operator"

machine_numbers = itertools.count()


@contextmanager
def own_network() -> Iterator[None]:
    """Moves this thread, and all that it starts, into a new network namespace."""
    libc, new_network = ctypes.CDLL(None), 0x40000000
    with open("/proc/self/ns/net") as former:
        if libc.unshare(new_network) != 0:
            pytest.skip("this needs root and namespaces")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(former.fileno(), new_network) == 0


def make_key(file: Path) -> str:
    """Returns its public half."""
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", "", "-f", file], check=True)
    return file.with_suffix(".pub").read_text()


def own_control_group() -> Optional[Path]:
    mounts = [line.split()[1] for line in Path("/proc/mounts").read_text().splitlines()
              if " cgroup2 " in line]
    own = Path("/proc/self/cgroup").read_text().rpartition("0::/")[2].strip()
    return Path(mounts[0]) / own if mounts else None


def wait_until_empty(group: Path) -> None:
    wait_until(lambda: "populated 0" in (group / "cgroup.events").read_text(), "the machine to end")


def remove_control_group(group: Path) -> None:
    wait_until_empty(group)
    for folder, _, _ in os.walk(group, topdown=False):
        os.rmdir(folder)


class Machine:
    def __init__(self, cleanup: ExitStack, folder: Path) -> None:
        parent = own_control_group()
        if parent is None or not os.access(parent, os.W_OK) or os.geteuid() != 0:
            pytest.skip("a machine needs root, namespaces and control groups")
        self.group = group = parent / f"grove-test-{os.getpid()}-{next(machine_numbers)}"
        group.mkdir()
        cleanup.callback(remove_control_group, group)
        folder.mkdir(parents=True, exist_ok=True)
        boot = ["unshare", "--mount", "--pid", "--cgroup", "--uts", "--ipc", "--kill-child",
                "bash", str(ROOT / "tests/e2e/support/boot_machine.sh"), str(folder)]
        holder = cleanup.enter_context(subprocess.Popen(["sh", "-c", 'echo $$ > "$0" && exec "$@"',
                                                         str(group / "cgroup.procs"), *boot]))
        self.holder = holder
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

    def destroy(self) -> None:
        self.holder.kill()
        wait_until_empty(self.group)

    def run(self, *command: str, stdin: str = "", check: bool = True,
            timeout_s: float = 60) -> "subprocess.CompletedProcess[str]":
        done = subprocess.run([*self.enter, *command], input=stdin, text=True,
                              capture_output=True, timeout=timeout_s)
        assert done.returncode == 0 or not check, done.stderr
        return done

    def serve_ssh(self, host: str, port: int, operator_key: str) -> str:
        """Lets in one user, who may sudo, at this address alone. Returns the host's key."""
        assert (SERVERS / "openssh-server").exists(), "run scripts/install-packages scripts/test-packages.txt"
        subprocess.run(["cp", "-r", "--remove-destination", SERVERS / "openssh-server/usr", self.root],
                       check=True)
        self.run("systemd-sysusers", "-", stdin="u sshd - - /run/sshd\n")
        self.run("useradd", "--create-home", "--password", "*", OPERATOR)
        (self.root / "etc/sudoers.d/operator").write_text(f"{OPERATOR} ALL=NOPASSWD: ALL\n")
        (self.root / "run/operator.pub").write_text(operator_key)
        (self.root / "run/sshd_config").write_text(
            f"ListenAddress {host}:{port}\nHostKey /run/host_key\nAllowUsers {OPERATOR}\n"
            "AuthorizedKeysFile /run/operator.pub\nAuthenticationMethods publickey\n"
            "Subsystem sftp internal-sftp\n")
        host_key = make_key(self.root / "run/host_key")
        self.run("systemd-run", "--unit=test-sshd", "--property=Type=notify",
                 "--property=RuntimeDirectory=sshd", "/usr/sbin/sshd", "-D", "-f", "/run/sshd_config")
        return host_key

    def units(self) -> dict[str, int]:
        """The process of each of Grove's units that runs."""
        shown = self.run("systemctl", "show", "--property=Id,MainPID", "grove-*.service").stdout
        units = [dict(line.split("=") for line in block.splitlines())
                 for block in shown.split("\n\n") if block]
        return {unit["Id"].removesuffix(".service"): int(unit["MainPID"])
                for unit in units if unit["MainPID"] != "0"}


class Fleet:
    def __init__(self, cleanup: ExitStack, folder: Path, hosts: list[str]) -> None:
        self.cleanup, self.folder, self.port = cleanup, folder, free_port()
        folder.mkdir(parents=True, exist_ok=True)
        self.operator_key = make_key(folder / "key")
        self.machines: dict[str, Machine] = {}
        self.host_keys: dict[str, str] = {}
        for host in hosts:
            self.boot(host)
        (folder / "ssh_config").write_text(self.ssh_settings(folder))
        # The real clients, kept from the settings and keys of whoever runs the tests.
        (folder / "bin").mkdir()
        for client in ("ssh", "sftp"):
            (folder / "bin" / client).write_text(
                f'#!/bin/sh\nexec /usr/bin/{client} -F {folder}/ssh_config "$@"\n')
            (folder / "bin" / client).chmod(0o755)
        self.path = f"{folder}/bin:{os.environ['PATH']}"

    def boot(self, host: str) -> None:
        """A new machine at this address."""
        machine = self.machines[host] = Machine(self.cleanup, self.folder / host)
        self.host_keys[host] = machine.serve_ssh(host, self.port, self.operator_key)
        (self.folder / "known_hosts").write_text(
            "".join(f"[{known}]:{self.port} {key}" for known, key in self.host_keys.items()))

    def ssh_settings(self, key_folder: Path) -> str:
        return (f"User {OPERATOR}\nPort {self.port}\nIdentityFile {key_folder}/key\nIdentitiesOnly yes\n"
                f"UserKnownHostsFile {key_folder}/known_hosts\nStrictHostKeyChecking yes\n")

    @contextmanager
    def cut_off(self, hosts: list[str]) -> Iterator[None]:
        """Drops all packets between these machines and the others. Use it in a network namespace of the
        test's own. Every caller has the address 127.0.0.1, so its control group tells where it is."""
        others = ", ".join(host for host in self.machines if host not in hosts)
        level = len(Path(Path("/proc/self/cgroup").read_text().rpartition("0::")[2].strip()).parts)
        rules = ["add table ip cut"]
        for hook, far in ("output", "d"), ("input", "s"):
            add = f"add rule ip cut {hook}"
            rules.append(f"add chain ip cut {hook} {{ type filter hook {hook} priority 0; }}")
            for host in hosts:
                group = self.machines[host].group.relative_to("/sys/fs/cgroup")
                inside = f'{add} socket cgroupv2 level {level} "{group}"'
                rules += [f"{inside} ip {far}addr {{ {others} }} drop", f"{inside} accept"]
            rules.append(f"{add} ip {far}addr {{ {', '.join(hosts)} }} tcp {far}port 7400 drop")
        subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table ip cut"], check=True)

    def play(self, site: Path, *variables: str) -> str:
        """Runs the example playbook."""
        settings = {"PATH": self.path, "ANSIBLE_SSH_TRANSFER_METHOD": "sftp",
                    "ANSIBLE_SSH_ARGS": "-oControlMaster=no",  # Its socket's path may be too long here.
                    "ANSIBLE_HOME": str(self.folder / "ansible"), "LC_ALL": "C.UTF-8"}
        variables += (f"site={site}",)
        options = [f"--extra-vars={variable}" for variable in variables]
        done = subprocess.run(["ansible-playbook", ROOT / "examples/ansible/grove.yml", *options], input="",
                              env={**os.environ, **settings}, text=True, capture_output=True, timeout=600)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def units(self) -> dict[str, int]:
        return {unit: pid for machine in self.machines.values() for unit, pid in machine.units().items()}
