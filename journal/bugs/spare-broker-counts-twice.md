# A visit to a spare broker made readings count twice

**Found by** a model that tested the fix of `respelt-broker-forgets-wills`.

**How it showed.** A gateway was killed with PUBACKs in flight, ran against another broker, and returned. 10 of 10 untimed readings counted again.

**Cause.** That fix moved the receipts to the spare, and the spare's back.

**Fix.** Receipts stay under their address.

**Test.** `test_receipts_outlast_a_visit_to_a_spare_broker`
