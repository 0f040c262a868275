# A lease of 0.7.0 reopened a complete row

**How it showed.** After a restore, a seat that comes back begins after the complete rows. Leases of 0.7.0 were exempt, because the rule had cost `test_upgrade_after_changes.py` three acknowledged readings.

**Cause.** The note at the time blamed 0.7.0 for showing rows too soon, and that was a wrong guess. With the exemption removed, a trace showed the three readings in new series, which this release had made complete.
The undone edit had been applied again at the present round, and nothing held its series back. For a journal, the wait of the restore does that. The converted lease has no journal yet, and held back only its own series.

**Fix.** While a converted gateway's lease has not been heard since a restore, no row becomes complete. The exemption is deleted, so one rule holds for every seat.

A gateway that a restored log of 0.7.0 does not know has no lease to wait for. The upgrade in the middle of such a restore already stopped if a sensor was held. It now stops wherever there are gateways, and names that loss.

**Tests.** `ConvertedLeaseAfterAnEdit` in `tests/upgrade/converted_leases_test.cpp`. `test_upgrade_after_changes.py` fails if only the exemption is removed.
