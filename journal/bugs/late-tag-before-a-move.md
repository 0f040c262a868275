# A tag's first value did not reach the rounds before a move

The independent check moved two sensors to another segment, and later gave them their first `wing`. A query by that tag counted 4 of their 8 readings, with no error. The manual said that earlier rounds get a first value too.

A move gives a sensor a new id, and labels passed only between the ids of one place. That was meant for a tag of the place: a sensor that moves to a tenant's floor must not bring its past along.

| the first value | the rounds before the move |
| --- | --- |
| is the sensor's own, from a later edit | Now get it. |
| comes in the edit that moves it, or is the new segment's | Still do not, since it describes the new place. The manual says so now. |

`test_a_first_value_reaches_back_across_a_move…` has all three cases.
