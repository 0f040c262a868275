# A binding sender's wrong clock closed rounds

**Found by** a model that tested the core.

**How it showed.** One reading 9 minutes ahead made those minutes final. With most sensors and a clock an hour ahead, it was that hour.

**Cause.** Only ordinary feeds doubted their leaps. Two more ways lay beside it, for both kinds: `skip_to` of the wrong clock's present
vouched for it, and so did the first Hello of a restart.

**Fix.** All feeds judge leaps alike. A live feed's skip to its own present is judged like a reading, and a restart keeps the doubt.

**Test.** `test_early_reading.py`
