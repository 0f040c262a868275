"""The steps of docs/upgrade.md, as printed, take the manual's example from the last release to this one."""
import os
import re
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import grove
from printed_deployment import Example


@pytest.mark.skipif("GROVE_0_9" not in os.environ, reason="needs the package of 0.9.0")
def test_the_steps_upgrade_the_last_release(cleanup: ExitStack, package: Path, tmp_path: Path) -> None:
    old_package, = Path(os.environ["GROVE_0_9"]).parent.glob("grove_*.deb")
    example = Example(cleanup, tmp_path, old_package)
    example.deploy()
    example.start_devices()
    example.publish_and_check()
    example.publish()  # These are still on their way.
    example.upgrade(package)
    example.publish_and_check()
    releases = re.findall(r"(?:release|relays of) ([\d.]+)", example.grove("status"))
    assert releases == [grove("--version").stdout.split()[1]] * 4
