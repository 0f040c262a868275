"""The one key that cannot be issued again."""
from pathlib import Path

from block_checks import PowerSupply
from conftest import Clusters
from harness import grove, small_campus, with_addresses


def test_a_new_authority_is_synced_before_it_gets_its_name(clusters: Clusters, tmp_path: Path) -> None:
    power = PowerSupply(tmp_path / "notes")
    site = clusters.prepare(with_addresses(small_campus()))
    grove("init", site.campus_file, "--dir", site.dir, prefix=power.prefix)
    for file in site.dir / "keys/authority.key", site.dir / "keys/authority.pem":
        assert power.note_on(file) == str(file.stat().st_size)
        assert file.name in power.note_on(file.parent)
