# A merged or split lease lost open rounds, and acknowledged readings

**Found by** a model that tested the core, with gateways that share segments by `--sensors`. No fault was needed.

**How it showed.** A gateway that took up another's sensors lost 100 of 160 late readings that it had answered with 204. A standby that merged two leases,
and the second taker of a split one, refused timely readings as late.

**Cause.** A lease with two predecessors got the seal and the note of the one with the higher token. An heir had acknowledged readings by its own seal, and gave them up if it got
the other's. Sensors that a successor did not take held up no round, and their next lease reopened none.

**Fix.** An heir inherits its own predecessor's note. A new lease's seal is the lowest that any of its sensors' last leases has left, and each sensor starts where its own was sealed.
Sensors that are left behind hold their rounds for 10 s, as moved ones do.

**Cost.** Log entries have format 6, so that earlier ones are still applied as they were. Finality pauses for 10 s if nobody comes for the rest of a split lease.

**Left.** A gateway that is widened to sensors which another still serves gives up its own lease, as the manual says, and so its open rounds and holds. It has delivered all that it acknowledged.
To serve on it would have to be a holder and a standby in one segment at once. `test_a_widened_gateway_keeps_its_open_rounds` is expected to fail.

**Tests.** The first two of `SharedSegmentTest`, and `test_rounds_stay_open_through_a_handover_of_other_parts`. The simulators' auditor allows the new wait of 10 s, and lets such a sensor have its open rounds back.
