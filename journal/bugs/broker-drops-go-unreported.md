# A broker's drops went unreported

**Found by** a model that tested the connectors.

**How it showed.** 65,000 drops were not reported, nor were any later ones.

**Cause.** Packet ids that had wrapped around passed for reused ones, for good.

**Fix.** A broker that names itself as Mosquitto in `$SYS/broker/version` counts up. That also mends a spool that has concluded otherwise.

**Left.** The ids give the number only modulo 65,535. Where the version may not be read, the guess remains.

**Test.** `test_drops_are_told_though_the_ids_wrap`
