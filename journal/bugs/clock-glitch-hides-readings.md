# A glitch of the collector's clock hides readings

- **Found by** a model that tested the gateway (`clock_glitch_hides_readings`).
- **Showed as** acknowledged readings that could not be read, and finality standing still, for as long as the leap had been.
- **Cause.** Rows left by the collector's clock alone, and waves that had been put into the rows after those waited for the clock to reach them.
- **Fix.** A collector that leaps ahead of both the gateway's clock and the settled one is outvoted for sending. That does not help when both
  leap, so a lease that finds its rows ahead of the clock also takes its waves out of them, and sends those readings as supplements.
- **Test.** `test_rounds_become_final_after_a_glitch`, for the collector's clock and for both. Both failed before.
- **Cost.** After both clocks have leapt, readings travel unmerged for the length of the leap. After a true step of the collector's clock alone, rows wait for it to settle.
