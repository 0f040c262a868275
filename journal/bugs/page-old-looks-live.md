# Old figures looked live

**Found by** a model that tested the page and the status in Chromium.

**How it showed.** Readings 41 minutes behind were bright under "Last 5 minutes", and silent groups under "Today". With a hung replica the list of
sensors stayed bright, and the age in the banner stood still.

**Cause.** The allowed lag was an hour for any span. Every chosen period passed for past. The dialogs lie outside the element that is dimmed, and the
banner was written once.

**Fix.** A live figure may trail by a quarter of its span, a minute or two rounds, and then says how far behind it is. A period that holds the
present dims silent groups. Lists dim with the page, and the banner is rewritten each second.

**Test.** The tests of readings behind the clock, a silent group and a list in tests/e2e/test_web_truth.py.
