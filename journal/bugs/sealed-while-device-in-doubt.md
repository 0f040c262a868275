# Rounds were sealed while a device was in doubt

**Found by** a model that tested the connectors.

**How it showed.** 45 controllers of a trunk that was cut counted for up to 22 more final rounds. A Sparkplug rebirth that took 5 s came after 33 wrong repeats had been sealed.

**Cause.** A death is dated back to the failed poll, and a birth takes back an absence, but the seal waited for neither.

**Fix.** `Sealer::await_outcome` keeps the seal before the oldest poll that has no outcome, and stops it while births are awaited. Ending a hold at the first timeout was the other option: it would leave gaps for each lost datagram, and first timeouts queue on a trunk too. Waiting alone stopped finality for over 100 s with 60 dead devices, so a probe that gets no turn in 10 s now counts as unanswered.

**Cost.** Finality waits for overdue polls of held sensors, and up to 10 s for a node that is silent after a connection.

**Test.** `test_no_round_is_sealed_while_a_polled_device_is_in_doubt`, and `SparkplugHost.ASessionThatWasLostLeavesTheAbsenceToTheNextBirth`.
