# Computing the bound

**Problem.** Written out plainly, the flow model has a flow for every series, home and link direction: about a million
variables at 500 relays, even after series with the same homes are grouped. The bound must be the true one, in under 2 s.
The plain program is kept in `tests/plan/plain_model.cpp`, and the solver matches it on 600 random campuses.

| method | what happened | role |
| --- | --- | --- |
| Cuts from maximum flows | Exact for one class, or one home a series: 5 ms at 5,000 relays. Can be far too high otherwise: 416.7 against a true 250 on a generated campus by tenant. | first, and the planner's goal |
| Cutting planes, tried between a working plan and the relaxation | Found that 250 at its second step, and closed the gap in 35 ms. Proving a rate from below is its weak side: on a 500-relay chain, starting from a plan at 64%, it had proved 98.5% after 17 s, though its limit was right from the start. | the upper limit |
| Giving unused capacity back within a step | 717 became 724 of 766 for the same work. | dropped |
| Column generation over trees for each class | With the program's prices alone it sat on plateaus, as they name one of many tied links a round: 60 to 68 million steps on four meshes. A small price on every busy link cut that to 13 to 21 million. A larger, steeper one left two of them unfinished at 100 million. | the proof from below |

The relaxation's result is always an upper limit and any routing a lower one, so both are reported, and the solver can
stop at a fixed effort without ever giving a bound that is too low. All seven benchmark bounds match their stated values to
the digit, each in at most 13 ms once there is a plan. All 100 fresh campuses of 500 relays closed to within 0.5%. One of 20 at
5,000 relays did not, nor five of 20 at 20,000.

Two slow spots showed only at scale. A repair spent its time looking for the tightest cut, which had no step limit and took
up to 15 s on 20,000 relays. And the first cut's exits were listed again for each of 2,500 classes, which was 72% of a profile.
