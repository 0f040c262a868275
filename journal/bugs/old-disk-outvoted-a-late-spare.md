# An old disk outvoted a spare that booted slowly

- **Found by** a model that tested gateways and deployments.
- **Showed as** 31 of 31 readings lost and unlisted, when the spare came 15 s after the only member.
- **Cause.** An only member waited 6 s for its spares, and an overruled copy was only set aside.
- **Fix.** It waits 60 s, after which it would strike the spare off anyway. A later spare lists its readings, and the status says so. To the only member, an old disk with a late spare looks like a sound disk with a lost one. Waiting for ever would stop each site that restarts within a minute of losing its standby.
- **Cost.** Such a restart takes no readings for 60 s.
- **Test.** `Journal.AnOldDiskDoesNotOutvoteASpareThatBootsSlowly`.
