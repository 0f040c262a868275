"""How long a gateway's intake pauses when a member is lost, and when it returns. The promise is 10 s.
Usage: PYTHONPATH=tests/e2e/support python3 bench/gateway/intake_pauses.py --help"""
import argparse
import json
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness import Cluster
from loaded_gateway import CAMPUS, FAULTS, LoadedGateway, lose_member

MAX_PAUSE_S = 10


def measure(fault: str, hosts: int, repeats: int) -> float:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as cleanup:
        site = Cluster(Path(folder, "run"), Path(folder, "campus.json"))
        site.campus_file.write_text(json.dumps(CAMPUS))
        cleanup.callback(site.down)
        site.up("--replicas", 1)
        gateway = LoadedGateway(cleanup, site, hosts)
        pauses = [[lose_member(gateway, fault, member) for _ in range(repeats)] for member in (0, 1)]
        gateway.check_results()
    primary, backup = (f"{min(own):.1f} to {max(own):.1f} s" for own in pauses)
    print(f"{fault:10} of the primary: {primary}, of the backup: {backup}", flush=True)
    return max(max(own) for own in pauses)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--hosts", type=int, choices=(2, 3), default=2)
    parser.add_argument("--repeats", type=int, default=3, help="for each member")
    options = parser.parse_args()
    return max(measure(fault, options.hosts, options.repeats) for fault in options.faults) > MAX_PAUSE_S


if __name__ == "__main__":
    sys.exit(main())
