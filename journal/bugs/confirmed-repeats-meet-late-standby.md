# A standby that came late could not replace repeats

**Found by** the gateway simulator, in 2 of 1,000 seeds.

**How it showed.** After a handover a held value was acknowledged, and its rounds kept the value before it.

**Cause.** A leaving lease confirmed its provisional repeats if no standby was waiting. One that asked between that and the goodbye inherited
open rounds whose repeats could no longer be withdrawn.

**Fix.** A lease confirms nothing because it leaves. The [collector does](retirement-leaves-repeats-out-of-extremes.md), once no lease can withdraw them.

**Cost.** Repeats that 0.5.0 logged are [still confirmed before a goodbye](retirement-leaves-repeats-out-of-extremes.md), and then stand.

**Test.** `grove-sim-gateway`, and `test_repeats_join_the_extremes_however_their_lease_ends` for the extremes.
