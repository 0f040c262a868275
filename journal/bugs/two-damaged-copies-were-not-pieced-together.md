# Two damaged copies were not pieced together

- **Found by** a model, as a tester.
- **Showed as** a site that waited for good. After a first fix it still did, if the damage was in one record or in neighbouring ones.
- **Cause.** Each copy ended at its damage, and only a current primary fed another host. The first fix passed only whole records.
- **Fix.** A member asks the other for the next records, and then takes its own from `damaged-N`. If both end at one record, each sends its damaged bytes, and the other tries the mixtures against the checksum.
- **Cost.** At most 2,048 tries, so a wrong record passes with a chance of 2^-21.
- **Left.** Bytes that both copies have lost.
- **Test.** `test_last_copies.py`, `Mending`.
