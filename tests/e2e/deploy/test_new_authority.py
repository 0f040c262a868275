"""Keys and tokens that a power cut must not take back."""
from pathlib import Path

from block_checks import PowerSupply
from clusters import Clusters
from harness import grove, small_campus, with_addresses


def test_a_new_authority_is_synced_before_it_gets_its_name(clusters: Clusters, tmp_path: Path) -> None:
    power = PowerSupply(tmp_path / "notes")
    site = clusters.prepare(with_addresses(small_campus()))
    grove("init", site.campus_file, "--dir", site.dir, prefix=power.prefix)
    for file in site.dir / "keys/authority.key", site.dir / "keys/authority.pem":
        assert power.note_on(file) == str(file.stat().st_size)
        assert file.name in power.note_on(file.parent)


def test_the_tokens_that_a_replica_accepts_are_synced(clusters: Clusters, tmp_path: Path) -> None:
    power = PowerSupply(tmp_path / "notes")
    site = clusters.prepare(with_addresses(small_campus()))
    grove("init", site.campus_file, "--dir", site.dir)
    # The files are then as they should be, as after a run whose sync has failed.
    grove("init", site.campus_file, "--dir", site.dir, prefix=power.prefix)
    file = site.dir / "replicas/1/read.token"
    assert power.note_on(file) == str(file.stat().st_size) and file.name in power.note_on(file.parent)
