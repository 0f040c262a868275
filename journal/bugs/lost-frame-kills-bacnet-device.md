# One lost frame made a live BACnet device count as dead

**Found by** a model that tested the connectors.

**How it showed.** On a trunk with 30 devices that were switched off, one lost answer left a held value out of about 30 final rounds.

**Cause.** After one timeout a device is in the trunk's slow lane, so its probe waited behind the dead devices' retries, at one a second.
A probe that gets no turn in 10 s [counts as unanswered](sealed-while-device-in-doubt.md).

**Fix.** The request after a first timeout goes ahead of those. The prompt lane was the other option, but a cut bus would then delay live devices twice as long.

**A regression.** At first the newest probe went first. A model then cut the power of 30 devices, whose probes all overtook a live one's. Probes now keep their order
(`BacnetPoller.OneLostAnswerKillsNoDeviceWhileManyOthersDie`).

**Left.** If over twenty other devices of the trunk have fallen silent just before, a probe may still get no turn. The hold then ends early, which is the safe side.

**Test.** `BacnetPoller.OneLostAnswerKillsNoDeviceAmongManyDeadOnes`.
