# An inherited hold outlived `hold_s`

**Found by** a model that tested handovers and restores.

**How it showed.** The old value counted in 25 of 25 rounds after the edit.

**Cause.** Holds were dropped only when a campus arrived, and the bequest came later.

**Fix.** They are also dropped when a lease binds. The hold ends then, and not at the time of the edit, as for a gateway that was stopped.

**Test.** `HeldAdmissionTest.AnInheritedHoldEndsIfAnEditHasTakenItAway`
