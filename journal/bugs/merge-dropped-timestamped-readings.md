# A merge dropped timestamped readings beside a reserve

- **Found by** a model that tested gateways and deployments.
- **Showed as** about 2 s of a broker's readings in no result.
- **Cause.** The dismissed primary stopped reading at once, and its reserve, dismissed too, took the journal before the seats ended.
- **Fix.** A dismissed primary goes on for up to 6 s, until its standby has left. One that is told by hand does not take a standby that is going too for its heir, and ends its seats at once.
- **Cost.** Such a merge takes about 3 s longer.
- **Test.** None of the project's own for the dismissal. `test_a_merger_of_a_gateway_with_a_reserve_drops_no_timed_reading` has the signals by hand.
