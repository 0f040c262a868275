# A bridge's notice erased a steady Sparkplug value

**Found by** a model that tested held values.

**How it showed.** A node was connected directly, and steady at 5. A bridge for other topics connected, and the value then counted in 5 of 29 final rounds. 0.8.0 did not have this.

**Cause.** A notice shows only that messages may have been lost. It was taken for a gap, which ends the holds at the node's last message for good.

**What failed.** The first fix left the repeats standing, and took them back unless a birth confirmed them. A model that tested it left a wrong value held in three ways:
by a death, by a gap and by a restart, each between the notice and the birth. Every event that it had not foreseen fell on the unsafe side.

**Fix.** The other way round. The notice still ends the holds, and that is stored. The gateway remembers in memory what the end took away, and a birth gives it back only if:

- it comes within 10 s, with the same `bdSeq` and value;
- no death, gap, unread data, proven loss, new connection, other value or other end has come between;
- the metric's timestamp does not show a change between the last message and the notice.

It is stored as a value that has turned good again, so no format changes. The rounds that were open at the notice stay open for the birth. Later ones do not wait, so a flapping bridge cannot stop sealing.

**Cost.** Previews lack the repeats until the birth. After a restart in that time, or data that overtakes the birth, they stay lost.
As after an absence, a change and its reversal that leave none of those signs are not noticed.

**Test.** `test_a_bridge_that_connects_spares_a_value_that_the_rebirth_confirms`, and `test_what_follows_a_bridges_notice_leaves_no_repeats_since_the_last_message` for the safe side.
