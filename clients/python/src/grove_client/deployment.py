"""A directory from `grove up` or `grove init`, or the part of it that this machine was given."""
import json
import os
import ssl
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Optional, Union
from urllib.parse import quote

from .campus import Segment, Sensor, read_sensors
from .errors import GroveError, Malformed

SETTINGS_FORMAT = 1
PathLike = Union[str, "os.PathLike[str]"]


@dataclass(frozen=True)
class RelayAddress:
    name: str
    host: str
    port: int
    network_namespace: Optional[str]


def tls_context(authority: PathLike) -> ssl.SSLContext:
    """Trusts the deployment's authority alone. The caller checks the peer with `identity`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.load_verify_locations(cadata=read_file(Path(authority)).decode())
    return context


def identity(connection: ssl.SSLSocket) -> tuple[str, str]:
    """The peer's role and name."""
    certificate: Any = connection.getpeercert()
    subject = dict(part[0] for part in certificate["subject"])
    return subject.get("organizationalUnitName", ""), subject.get("commonName", "")


def read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise GroveError(f"cannot read {path}: {error.strerror}") from error


def _read_settings(path: Path) -> Any:
    settings = json.loads(read_file(path))
    if settings.get("format") != SETTINGS_FORMAT:
        raise GroveError(f"{path} has format {settings.get('format')}, not {SETTINGS_FORMAT}")
    return settings


class Deployment:
    def __init__(self, directory: PathLike) -> None:
        self.directory = Path(directory)

    @cached_property
    def sensors(self) -> dict[str, Sensor]:
        """The sensors in service by name, each with its `metric` and `segment`."""
        path = self.directory / "campus.numbered"
        try:
            return {sensor.name: sensor for sensor in read_sensors(read_file(path))}
        except (Malformed, ArithmeticError, IndexError, ValueError) as error:
            raise GroveError(f"{path} is damaged: {error}") from error

    def api_urls(self) -> list[str]:
        urls = []
        for api in _read_settings(self.directory / "deployment.json")["api"]:
            host = f"[{api['host']}]" if ":" in api["host"] else api["host"]
            urls.append(f"{'https' if api['tls'] else 'http'}://{host}:{api['port']}")
        return urls

    def network(self, segment: Segment) -> tuple[ssl.SSLContext, list[RelayAddress]]:
        """The segment's keys, and its relays in the campus's order."""
        name = quote(segment.name, safe="")
        folder = self.directory / "segments" / ("%2E" + name[1:] if name.startswith(".") else name)
        settings = _read_settings(folder / "settings.json")
        context = tls_context(folder / settings["authority"])
        peers = {peer["name"]: RelayAddress(peer["name"], peer["host"], peer["port"],
                                            peer.get("network_namespace")) for peer in settings["peers"]}
        try:
            context.load_cert_chain(folder / settings["certificate"], folder / settings["key"])
            return context, [peers[relay] for relay in segment.relays]
        except OSError as error:
            raise GroveError(f"cannot load the key in {folder}: {error}") from error
        except KeyError as error:
            raise GroveError(f"{folder} has no address for relay {error}: copy it afresh") from error
