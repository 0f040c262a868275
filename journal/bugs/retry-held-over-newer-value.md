# A retry was held over a newer value

**Found by** a model that tested the gateway.

**How it showed.** After `hold_s` was added, a retried 10 was saved again and held in 34 rounds after a 20.

**Cause.** The timeline knew nothing of readings from before the hold.

**Fix.** A value is taken as a plain one if a later cell that the timeline does not know is filled, or if it is a proven retry of such a cell.

**Test.** `HeldAdmissionTest.WhatPrecedesAReadingFromBeforeTheHoldIsNotHeld`
