# Ordinary exports were refused, and a field was not logged

**Found by** a model that tested the clients.

**How it showed.** Niagara's `68.0 °F {ok}` as a payload and its unit `in/wc` were refused, and so was a HOBOware export with events. A garbled `Â°F` was no unit. `burner2_fault` was not logged after a message with as many fields.

**Cause.** Any brace passed for JSON, and the spellings were missing. Events were known only by a serial number in their title. Unused fields were looked for only when the number of fields changed.

**Fix.** A status in braces is no JSON, the cell `Logged` is no status, and each message is looked at.

**Cost.** Messages that miss the cache of known lines pay for that look.

**Test.** `Hints.OrdinaryExportsLoadUnedited` and `Hints.AFieldIsLoggedWhateverCameBeforeIt`.
