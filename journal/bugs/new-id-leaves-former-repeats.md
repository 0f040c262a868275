# A late held value did not count after an edit

- **Found by** a model that tested held values through edits.
- **Showed as** ten values from before an edit of a metric's range, sent one by one afterwards. Each got 204, and their rounds kept the old repeat.
- **Cause.** The edit gave the sensor a new id, which could not withdraw the former id's repeats. It closed their rounds, took each value for the open
  ones, and let the next request displace it. A value ahead of the clock drew repeats up to its round, so the sensor was frozen until then.
- **Fix.** The timeline passes to the new id with its repeats, each in its own id's steps and marked with how many ids back that is. The grant tells
  the relay where those stand (`FormerHold`), and the ledger lets a later id withdraw them. The collector confirms the others, so a lease no longer
  does that for retired ids before its goodbye, while senders wait. Where a round cannot be amended, a value for it is refused as `late`.
- **Rejected.** Converting the repeats to the new scale: rounding would withdraw another value than the log has.
- **Cost.** A few dozen bytes in a grant for each held sensor's former id, while that has open rounds. A standby of 0.5.0 ignores a bequest with such repeats.
- **Test.** `tests/e2e/test_holds_under_new_ids.py`.
