# A growing export counted a row twice

**Found by** a model, as a tester.

**How it showed.** A logger's times lay just before the minutes. Ten rows got no leeway, and the same rows among thirty did, so the tenth also counted in the next round.

**Cause.** A row's round depended on the rest of the input.

**Fix.** `PastLeeways` keeps, in the sender's directory, which leeway each sensor's times have had. It is synced before rows go out, and later runs follow it.

**Cost.** A later `--leeway` does not move times that were sent, nor after a killed run those a little past them. Deleting the file ends that.

**Not chosen.** Only "always" and "never" give a round by the time alone, and both were bugs. To go by the earlier rows alone fails for an export that also drops its oldest rows.

**Test.** `test_send_again.py`
