# A failover swapped two brokers' sessions

**Found by** a model that tested the connectors.

**How it showed.** Each host called its own broker `localhost`. After a failover a message counted twice, and a will was ignored.

**Cause.** Sessions with equal names were taken for the same, before the others were paired by order.

**Fix.** An address on loopback goes by its place in the list, unless both hosts have the very same addresses.

**Cost.** None.

**Test.** `AdmissionTest.EachHostsLocalhostIsTheBrokerInItsPlace`.
