"""The programs of earlier releases, and the upgrade from them."""
import os
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

import pytest

from gateway_harness import Gateway
from harness import GROVE
from site_steps import end


@contextmanager
def release(variable: str) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        for module in "harness", "gateway_harness":
            patch.setattr(f"{module}.GROVE", Path(os.environ[variable]))
        yield


def upgrade(gateway: Gateway) -> Gateway:
    end(gateway)
    gateway.command[0] = GROVE
    gateway.start()
    return gateway
