# One early reading closed minutes of long rounds

**Found by** a model that tested the core.

**How it showed.** With rounds of 5 s, a reading 9 minutes ahead made those minutes final, and true readings were late.

**Cause.** A gap of up to 256 rounds went up as empty rounds, which carried the campus's present along.

**Fix.** Sources now send every [doubted leap](../../docs/dev/leaps.md) in a Hello, however short, and the ledger leaves those rounds open. The ledger still trusts empty rounds, since a replay's look the same, so a sender of 0.4.0 can do this until it is upgraded.

**Test.** `test_one_early_reading_closes_no_round`, for the command and the library. It fails on 0.4.0.
