"""Tells whether a running node takes a key."""
import shutil
import signal

from clusters import Machines
from harness import Cluster, grove


def reload(site: Cluster, machines: Machines, *names: str) -> None:
    for name in names or machines.processes:
        for file in site.dir.glob(f"re*/{name}/*.*"):
            shutil.copy(file, machines.root / name)
        machines.processes[name].send_signal(signal.SIGHUP)


def accepts(site: Cluster, token: str) -> list[bool]:
    file = site.dir.with_name("tried.token")
    file.write_text(token)
    return [grove("status", "--url", url, "--token-file", file, "--json", "--authority",
                  site.dir / "keys/authority.pem", check=False).stdout != "" for url in site.api_urls()]
