# A lossy link had no name

- **Found by** the study of failures.
- **Showed as** slow readings and "Problems None". Grove judged only whole machines, by most of their links.
- **Fix.** Each node reports the share of packets that its kernel sent again on each link and segment, and the status names those at a tenth or more.
- **A wrong guess** was to count all resends. On a busy machine, connections on loopback had resent 90 to 111 of about 7,000 packets, and the peer had reported every one as a duplicate. Those are now subtracted.
- **Not built.** Routing around such a link. A plan that reacts to loss could flap, and the simulator has no kernel's counts to try that on.
- **Left.** A loss of only the packets from a source to its relay may go unnamed, since only the relay measures a segment.
- **A side effect.** The report has one more byte, which moved the simulators' timing. Seed 1387 of `sim_with_local_surveys` then failed, through the auditor's fault. A sensor that was ahead of the clock began again
  at round 1406, the first that was not complete, in an entry whose time was round 1408. The auditor demanded 1408. But rows become complete only at the end of an entry, so it now goes by the time of the entry before. It still demands that no complete round is given again.
- **Tests.** `test_lossy_links.py`, and `LossGauge` in `use_meter_test.cpp`.
