# A late segment's lost readings went unlisted

- **Found by** a model, as a tester.
- **Showed as** 14 acknowledged readings missing after a restore, and only 1 in `undelivered.csv`. A retired gateway had returned, and one segment's relay came 45 s late.
- **Cause.** The gateway gave up that lease with no answer from the restored log, so what the lost log had saved still passed for saved.
- **Fix.** A lease from before a restore waits for that answer, unless its segment is removed. All that is lost is then listed.
- **Still open.** Those readings do not count, and the gateway takes no new ones while it waits.
- **Test.** It has none of its own.
