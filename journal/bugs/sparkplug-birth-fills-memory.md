# Sparkplug birth fills memory

**Found by** a model that tested the guards.

**How it showed.** A birth of 379 KB ended the gateway at each start.

**Cause.** Each member of a template got a copy of its name, and of its unit.

**Fix.** Those come to at most 16 MiB, or the birth is refused.

**Test.** `SparkplugDefinitions.ALongNameOrUnitIsNotRepeatedWithoutLimit`
