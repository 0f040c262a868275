# Sparkplug name overrules unit

**Found by** a model that tested the connectors.

**How it showed.** `Current A` in mA was saved as amperes.

**Cause.** A name's unit was never compared with a stated one.

**Fix.** The value's own unit beats a lone letter, and other conflicts are refused. **Wrong guess:** that it should beat any letter. Shelly's `tC` comes with the display's `units`.

**Test.** `PayloadUnits.ANameNeverOverrulesAStatedUnit`
