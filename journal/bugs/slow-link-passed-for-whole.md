# A slow link passed for whole on an overloaded machine

- **Found by** a model, in one run of `test_a_link_at_a_tenth_of_its_rate` beside a build, at a load average of over 100.
- **Showed as** 40 to 700 rounds a second for 90 s, where the test asks for 889. The link had been found slow. Then its relay lost the
  collector, the next plan used the link in full, and it was not measured again.
- **Cause.** Not found. A guess: a trial passed by chance, and flow control then kept the queue from standing for the 2 s that a measure needs.
- **Tried.** 32 plain runs, 16 at a time, and 8 each with the relay restarted, the relay paused, the link healed and slowed again, and the relay
  and the leader stalled at random. All passed.
