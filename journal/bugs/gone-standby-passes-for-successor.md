# A gateway that once had a standby did not wait for its successor

- **Found by** a model that tested the fixes of handovers.
- **Showed as** a held value missing from every final round after a move to another machine, and timely readings refused as `late`.
- **Cause.** The gateway believed the answer to its last Hello, however old, that a standby was waiting.
- **Fix.** It asks anew once it is ready to leave.
- **Cost.** One round trip in such a handover.
- **Left.** A standby that has died counts as waiting for 10 minutes. One that withdraws between the answer and the goodbye leaves nobody in line.
- **Test.** `test_a_gateway_whose_standby_has_gone_waits_for_its_successor`, which failed before.
