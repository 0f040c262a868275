# Answers counted twice while the archive could not sync

**Found by** a model that tested the operator's tools.

**How it showed.** Final windows counted 3,425 of 2,401 readings, until a later sync succeeded.

**Cause.** A commit that reported a failure stood. Readers got its minutes with the earlier list of archived rounds, and added those rounds again.

**Fix.** While a commit is in doubt, readers take that list from the file too.

**Test.** `test_no_answer_counts_twice_while_the_archive_cannot_sync`
