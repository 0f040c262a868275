"""A gateway's machine without systemd: a folder with the files of its bundle."""
import base64
import json
from dataclasses import replace

from harness import Cluster


def files_of(site: Cluster, host: str) -> dict[str, bytes]:
    files = json.loads((site.dir / f"bundles/{host}.bundle").read_text())["files"]
    return {path: base64.b64decode(content) for path, content in files.items()}


def unpack(site: Cluster, host: str) -> Cluster:
    """Over what an earlier call has left."""
    machine = replace(site, dir=site.dir.with_name(host))
    for path, content in files_of(site, host).items():
        draft = machine.dir / f"{path}.new"
        draft.parent.mkdir(parents=True, exist_ok=True)
        draft.write_bytes(content)
        draft.replace(machine.dir / path)
    return machine
