"""A directory from `grove up` or `grove init`, or the part of it that this machine was given."""
import json
import os
import ssl
from functools import cached_property
from pathlib import Path
from typing import Any, Union

from .campus import Sensor, read_sensors
from .errors import GroveError

SETTINGS_FORMAT = 1
PathLike = Union[str, "os.PathLike[str]"]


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
        read_file(self.directory / "campus.numbered")  # Names the one file that is needed, if it is missing.
        return {sensor.name: sensor for sensor in read_sensors(self.directory)}

    def api_urls(self) -> list[str]:
        urls = []
        for api in _read_settings(self.directory / "deployment.json")["api"]:
            host = f"[{api['host']}]" if ":" in api["host"] else api["host"]
            urls.append(f"{'https' if api['tls'] else 'http'}://{host}:{api['port']}")
        return urls
