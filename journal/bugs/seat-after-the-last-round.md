# A checkpoint with a seat after the last round did not load

- **Found by** the fuzz test `Damaged.EntriesOfGateways`, at seed 15804, in a model's longer run.
- **How it showed.** A replica would refuse its own checkpoint: "seats are out of order".
- **Cause.** A message may close all rounds of a sensor, and its next seat then begins at `no_round`. Only the decoder of seats refused that round.
- **Fix.** It takes every round that the other decoders take. Such a seat is empty.
- **Test.** `Damaged.ASkipOfAllRoundsSpoilsNoCheckpoint`, and 300,000 seeds of the test that found it.
