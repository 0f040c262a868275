# An install founded no log if a replica was slow to start

- **Found by** the shared script `reserve_seals_local_writers_backlog`, whose set-up got no leader once, at a load average of 410. That run kept no logs, so this cause is the likely one and not a proven one.
- **Showed as** an install that ended with 0, and said that the collector saves nothing until `grove found` is run.
- **Cause.** It asked the replicas once, 0.7 s after their start.
- **Fix.** It waits up to 20 s for them, but only while its directory may still found a log.
- **Test.** `test_an_install_waits_for_replicas_that_are_slow_to_start`
