# A crowd choked its segment

**Found by** a model that tested the relays.

**How it showed.** 48 sources on 0.1 Mbit/s offered 40 rounds a second under a bound of 87, and 4.1 were saved.

**Cause.** Each got credit for a few rounds at a time, so headers filled the segment.

**Fix.** In part. The relay tells each source to send once in the time that a frame of each takes, and gives credit for two such turns. Counting 170
bytes a frame, 42.4 rounds a second were saved, backlog included; with 250, 300 and 450 it was 31.7, 29.8 and 25.5 (one run each, on a loaded
machine). I had guessed that longer turns would be better, but by the code the campus's allowance then limits them. To reach 80% of the bound the
leader must learn the turns, which I did not try. **Cost:** in such a crowd a verdict comes up to a turn later, 0.65 s here.

**Test.** `RelayTest.ACrowdOnAThinSegmentIsToldToSendFewFrames`
