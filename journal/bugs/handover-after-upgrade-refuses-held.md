# A handover just after the upgrade from 0.5.0 refuses timely held values (open)

**Found by** a model that tested the fixes of held values.

**How it showed.** Within the lateness after the upgrade, a gateway handed over or a sensor got another tag. A value with `extremes` from before the upgrade was then
`refused:late`, which ended its hold. 0.6.0 does the same. Nothing that was acknowledged is lost.

**Cause.** The goodbye confirms the repeats that 0.5.0 logged, which closes their rounds, though the collector has been told their values by then.

**Fix.** None was tried. The goodbye could confirm only those that are not yet restated.

**Test.** None, since it takes the programs of 0.5.0.
