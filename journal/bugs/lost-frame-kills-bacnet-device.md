# One lost frame made a live BACnet device count as dead

**Found by** a model that tested the connectors.

**How it showed.** On a trunk with 30 devices that were switched off, one lost answer left a held value out of about 30 final rounds.

**Cause.** After one timeout a device is in the trunk's slow lane, so its probe waited behind the dead devices' retries, at one a second.
A probe that gets no turn in 10 s [counts as unanswered](sealed-while-device-in-doubt.md).

**Fix.** The request after a first timeout goes to the front of that lane. The prompt lane was the other option, but a cut bus would then delay live devices twice as long.

**Left.** If over ten other devices of the trunk fall silent in the same seconds, a probe may still get no turn. The hold then ends early, which is the safe side.

**Test.** `BacnetPoller.OneLostAnswerKillsNoDeviceAmongManyDeadOnes`.
