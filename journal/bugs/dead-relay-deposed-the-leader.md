# A dead relay deposed a healthy leader

**Found by** cutting the power of a relay next to the collector. The leader resigned in 6 of 16 runs, and every source then resent.

**Cause.** The leader's link is busy, so it missed the relay in 0.1 s. A follower's link is idle and is probed only every 4 s, so its
bulletin listed the relay for 5 s or more. The leader gave way to a better connected replica after only 3 s.

**Fix.** A rival's link counts only after 9.2 s: 4 s until a probe, up to 3 s for the answer, 1.2 s for a lost packet, and 1 s for the
bulletin. Each relay has a clock of its own, or two that died in turn would add up. A leader with no link at all still gives way after
3 s if others have several, which no single death explains.

**The price.** A leader that has really lost only one relay, with no other path to it, now keeps the lead for 9 s in place of 3 s.
If all of several relays lose power at once, the lead may still move, but nothing can be saved then anyway.

**Not chosen.** Faster probes would load idle thin links, and with long rounds would still take over 3 s. A follower could probe a relay
that the leader misses, and say when it last heard from it. That would be quick in both cases, but it changes the bulletin.

**Test.** `ReachWatchTest`, in simulated time. Four of its seven cases failed before.
