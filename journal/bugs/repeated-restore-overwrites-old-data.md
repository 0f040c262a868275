# Two restores in one second shared a folder

**Found by** a model that tested the operator's tools.

**How it showed.** The second overwrote what the first had put aside.

**Cause.** The folder and the history were named by the second.

**Fix.** A restore takes the next history whose folder is free, and clears what an interrupted one left.

**Test.** `test_each_restore_puts_aside_what_it_replaces`
