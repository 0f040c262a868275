# A second upgrade stranded the spool

**Found by** a model, as a tester.

**How it showed.** After going back and upgrading again, the gateway failed at every start, with 21 of 36 readings undelivered.

**Cause.** 0.7.0 took a converted spool for an empty one, and the second conversion renamed its journal onto the first.

**Fix.** The converter sets the first journal aside, and leaves a file `spool` that 0.7.0 refuses.

**Cost.** Going back needs the converted spools moved away.

**Test.** `test_upgrade_troubles.py`: `test_a_spool_is_converted_again_after_going_back`
