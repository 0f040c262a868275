# A lost gateway's empty rows bar its successor after a restore

- **Found by** the gateway simulator, as seed 776 of 2d1b4e78, and traced by a model.
- **How it showed.** B handed a sensor to A at round 4. A backup from just before had B's seat as open, and its rows up to 5.
  After a restore of it, B was gone and was retired. A's seat was put at 5, and its acknowledged reading was missing from round 4.
- **Cause.** Only B knew where its seat ended. The ledger knows which rows it has passed, and not which cells those filled,
  so `SeatBook::note_used` takes them all as filled.
- **Tried.** Trust the start of A's seat if it was offered in the history in which the log last heard B, since the offer should then know of B's rows.
  That mends the unit test, and the older ledger tests pass. But it fills a cell twice if the log has a row that the offer did not know of:
  a leader that is cut off appends B's row, the others retire B and offer A that round, and an override then continues the old leader's log.
  The ledger sees the same seats and rows in both stories. That was shown on the ledger alone, with no replicas. The rule was dropped.
- **Fix.** With an offer, the collector names the leases whose own journals had ended the seats before it. The successor keeps those *handovers* in a note of its spool,
  and reports them after a restore. The ledger then ends the giver's seat where the successor's begins, before or after the giver's retirement.
  A seat that a retirement ended is never named, which tells the two stories apart. A giver that reports a later end has an old disk, and is retired.
- **Left.** The repeats of held values were [mended later](../repeats-of-ended-leases.md). A handover under 0.8.0 has no note.
- **Test.** `tests/ledger/forgotten_handover_test.cpp`. `ARowThatTheOfferDidNotKnowOfIsNotFilledAgain` fails with the rule that was tried first.
