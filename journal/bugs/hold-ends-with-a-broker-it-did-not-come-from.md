# A hold ended with a broker that it had not come from

**Found by** a model that tested the fix of `other-session-leaves-stale-notes`.

**How it showed.** When the broker C replaced B, a hold ended though its last value had come from A. A move ended one that had come over HTTP, if an earlier one had come from a broker.
The new test found the reverse too: when B was only left out, a value from B stayed held if A had ever had that sensor.

**Cause.** Each session notes the sensors that it has heard, with no order between the sessions, and a later value over HTTP clears nothing.

**Fix.** The admission, which sees all inputs, notes which one alone has brought each sensor's present value. Any other offer makes that unknown, unless it becomes the present value itself. Where it is unknown, the old rules apply.
A model that tested this found that a bridge's copy of an untimed value then made the wrong broker its way. A broker's value that equals the present one now leaves the way unknown, if it was another.

**Cost.** A new note in the spool, of about 50 bytes for each held sensor of a gateway with a broker. It is not passed on in a handover, so there the way is unknown until the next value.

**Left.** An equal value from another broker passes for a bridge's copy, however much later it comes. A device that fails over with an unchanged value keeps no way until that changes.
`test_a_steady_value_stays_held_at_the_broker_that_it_has_failed_over_to` is expected to fail.

**Test.** `test_a_broker_that_is_gone_ends_only_the_holds_that_came_from_it`, `test_a_value_from_http_is_held_across_a_move_though_an_earlier_one_came_from_a_broker`

**Later.** Part of what this entry leaves open could be decided after all. See `../copies-and-doubts.md`.
