# A gateway took an outage for full links

**Found by** the audit's `gateways` run.

**How it showed.** With all calm again, one late reading in a hundred waited 2.9 s, against a limit of 2 s.

**Cause.** One slow verdict began a spell of thrift of 20 s or more, and each further fault doubled it.

**Fix.** Thrift lasts only while a verdict is slow. A spell begins once three rows, timed one after another, were all slow with no
moment in between in which all was answered. An outage makes one slow, and its backlog another. This needs no word of the cause, which
a gateway often does not get: a paused leader or a repair elsewhere breaks none of its connections.

**Test.** `Thrift.TakesNoOutageAndItsBacklogForFullLinks`, and `tests/audit/audit.py gateways DIR --seconds 60 --faults 20 --seed 1`,
which now passes with 0.99 s.
