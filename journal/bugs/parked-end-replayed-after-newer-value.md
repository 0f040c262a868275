# A parked bad value ended a hold too late

**Found by** seed 1055094 of `grove-sim-gateway` on ec8ef26. It was not tried on real processes.

**How it showed.** A value stayed held in the round of the bad value that followed it.

**Cause.** Both were parked while their segment was out of reach. The lease that came left at once for an edit, and its heir deferred newer values. At the heir's grant those were replayed
first, so the bad value seemed out of order, and took effect at its arrival.

**Fix.** An heir replays a held sensor's parked readings before its deferred ones.

**Test.** The seed, which fails on that commit and passes there with the fix.
