# Another BACnet device was read within a poll

**Found by** a model that tested the connectors.

**How it showed.** Two trunks changed places, and offices counted a boiler's 80 °C.

**Cause.** The device's number was checked only in the first request of a poll.

**Fix.** A poll of several requests ends with a check too, which also begins the next if that follows at once.

**Cost.** One request more for each burst of such polls.

**Test.** `BacnetDoubts.AnotherDeviceThatGetsTheAddressWithinAPollIsNotRead`.
