# After a bootstrap, undelivered.csv counted at the wrong time

**Found by** a model that tested the operator's tools.

**How it showed.** With no `origin` in the campus, `grove send` saved 12 of 12 such readings in rounds that were off by the age of the lost deployment.

**Cause.** The file had only round numbers, and a new collector has a new origin.

**Fix.** It has the time too, and `grove send` goes by that. Readings from before the new origin are refused.

**Left.** A file that an earlier release began has no times.

**Test.** `test_its_readings_keep_their_time_under_another_origin`. The wider record failed the test of a retired gateway's memory, whose peak had swung between 69 and 97 MB under a limit of 116. With a deque for the list it is 68 to 75.
