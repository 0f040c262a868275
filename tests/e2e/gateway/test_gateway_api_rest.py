"""A gateway gives an overloaded API room to recover."""
import socket
import time
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from harness import small_campus

QUIET_S = 4.5  # Longer than a request's timeout and the gap to an immediate retry.


def test_requests_that_time_out_become_rarer(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(small_campus(), "--replicas", 1)
    api = urlsplit(site.api_urls()[0])
    site.fault("kill", site.leader())
    silent_api = cleanup.enter_context(socket.create_server((api.hostname, api.port)))
    gateway = Gateway(cleanup, site, *HTTP)
    silent_api.settimeout(30)
    cleanup.enter_context(silent_api.accept()[0])

    silent_api.settimeout(QUIET_S)
    end = time.monotonic() + 45
    with pytest.raises(TimeoutError):
        while time.monotonic() < end:
            cleanup.enter_context(silent_api.accept()[0])

    silent_api.settimeout(45)
    cleanup.enter_context(silent_api.accept()[0])
    assert gateway.process.poll() is None
