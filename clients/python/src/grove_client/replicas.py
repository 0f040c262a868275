"""Makes requests of whichever replica answers."""
import contextlib
import http.client
import json
import ssl
import time
from typing import Any, Iterator, Mapping, Optional, Sequence
from urllib.parse import urlencode, urlsplit

from .deployment import PathLike, identity, tls_context
from .errors import ApiError, GroveError, Unavailable

CONNECT_TIMEOUT_S = 2.5
RETRY_GAP_S = 0.1
# What another replica, or the same one later, may not suffer from.
PASSING_FAILURES = (OSError, http.client.HTTPException)


class Replicas:
    def __init__(self, urls: Sequence[str], token: Optional[str], authority: Optional[PathLike],
                 timeout_s: float) -> None:
        self._urls = [urlsplit(url) for url in urls]
        if not urls or any(url.scheme not in ("http", "https") or not url.hostname for url in self._urls):
            raise GroveError(f"give the replicas as http:// or https:// addresses, not {list(urls)}")
        self._context: Optional[ssl.SSLContext] = None
        if any(url.scheme == "https" for url in self._urls):
            if authority is None:
                raise GroveError("an https:// replica needs `authority`, the deployment's authority.pem")
            self._context = tls_context(authority)
        self._headers = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self.timeout_s = timeout_s
        self._current = 0

    def get_json(self, path: str, parameters: Mapping[str, object]) -> Any:
        return json.loads(self.get(path, parameters)[0])

    def get(self, path: str, parameters: Mapping[str, object]) -> tuple[bytes, http.client.HTTPMessage]:
        """Tries every replica, and goes on trying until the timeout."""
        deadline_s = time.monotonic() + self.timeout_s
        problems: dict[str, str] = {}
        while len(problems) < len(set(self._urls)) or time.monotonic() < deadline_s:
            try:
                with self.open(path, parameters, None, self.timeout_s) as response:
                    return response.read(), response.headers
            except PASSING_FAILURES as error:
                problems[self._urls[self._current].geturl()] = str(error)
                self.move_on()
        raise Unavailable("no replica answers: " + "; ".join(map(": ".join, problems.items())))

    def move_on(self) -> None:
        self._current = (self._current + 1) % len(self._urls)
        if self._current == 0:
            time.sleep(RETRY_GAP_S)

    @contextlib.contextmanager
    def open(self, path: str, parameters: Mapping[str, object], body: Optional[str],
             silence_s: float) -> Iterator[http.client.HTTPResponse]:
        """A successful response of the current replica. With a body, the request is a POST."""
        url = self._urls[self._current]
        is_secure = url.scheme == "https"
        connection = http.client.HTTPConnection(url.hostname or "", url.port or (443 if is_secure else 80),
                                                timeout=CONNECT_TIMEOUT_S)
        with contextlib.closing(connection):
            connection.connect()
            if self._context and is_secure:
                # Under any other name, a replica shows the site's own certificate if it has one.
                connection.sock = self._context.wrap_socket(connection.sock, server_hostname="grove-replica")
                # The same authority signs the keys of relays and sources, which must not be told the token.
                if identity(connection.sock)[0] != "replica":
                    raise ConnectionError("its certificate is not a replica's")
            connection.sock.settimeout(silence_s)
            connection.request("POST" if body else "GET", f"{path}?{urlencode(parameters, doseq=True)}",
                               body, self._headers)
            with connection.getresponse() as response:
                if response.status >= 500:
                    raise ConnectionError(_error_message(response))
                if response.status != 200:
                    raise ApiError(response.status, _error_message(response))
                yield response


def _error_message(response: http.client.HTTPResponse) -> str:
    try:
        return str(json.loads(response.read())["error"])
    except (ValueError, KeyError, TypeError):
        return f"{response.status} {response.reason}"
