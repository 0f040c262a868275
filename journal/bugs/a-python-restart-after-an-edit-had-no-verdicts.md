# A Python restart after an edit had no verdicts

**Found by** a model, as a tester.

**How it showed.** The constructor raised, so the program never learned that 40 readings were saved.

**Cause.** It took a sender whose leases had all ended for one that was refused.

**Fix.** A restart that has had a grant goes on, and `stopped` says why it can send nothing new.

**Cost.** A program that relied on the exception must read `stopped`.

**Test.** `test_restarted_sender_verdicts.py`: `test_a_lease_that_an_edit_has_ended_still_gives_verdicts`
