# A restore under a slower clock than the one before

- **Found by** a model, as a tester, as a stall. A model that took it up found the loss.
- **Showed as** relays and gateways that ignored a restore on empty disks, after one whose clock was 2 hours ahead. The manual said to restart them.
  A restarted gateway that had taken a lease in between was then retired, and its acknowledged readings went to `undelivered.csv`.
- **Cause.** A history is named by the clock, and only an old log can tell of a higher one. The ledger takes a lease of a later history for forged.
- **Fix.** While a restore's wait lasts, a leader that hears of a later history begins another after it, and answers no gateway that knows it until then. Gateways' reports show it,
  and a relay answers a survey of an earlier history with its own. The new history is like an override that loses nothing.
- **Rejected.** Relays and gateways could follow a lower history, but all order of leases and rosters rests on that number. A leader could outrank at any time,
  but replicas whose disks had all gone back would then take final rounds back unasked, and any segment's key could suspend all tokens.
- **Later.** A bootstrap has no wait, so it was left out at first. Its log now outranks in the first 5 minutes after its founding. Replicas whose disks have all gone back are older than that.
- **Left.** Only a relay with a link to the collector tells it. Others may still need a restart.
- **Test.** `test_restores_under_wrong_clocks.py`, which failed before.
