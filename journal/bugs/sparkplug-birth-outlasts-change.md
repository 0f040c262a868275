# Sparkplug birth outlasts change

**Found by** a model that tested the connectors.

**How it showed.** Final rounds kept the birth's 20 over a later 25.

**Cause.** The birth's value has the node's time, and the change had that of a slower PLC.

**Fix.** A held sensor's change that is not historical is placed no earlier than its birth.

**Test.** `test_a_change_with_a_slow_clock_outlasts_its_birth`
