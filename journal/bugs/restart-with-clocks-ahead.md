# A restart while both clocks are ahead closed future rounds

- **Found by** a model that checked histories (`restart_with_clocks_ahead`, K39).
- **Showed as** 580 future rounds final, and true readings refused until then.
- **Cause.** A gateway that has just started cannot tell a leap from a long absence, and believed the clocks once nobody had objected for the lateness.
- **Fix.** The replicas have steady clocks, so the leader's grant says how far its clock has leapt in the last 10 minutes, and the gateway waits as for a leap that it saw.
- **Not taken.** Keeping the leap in the spool misses one that comes while the gateway is down. Waiting 10 minutes after every absence would hold up each site without timestamps.
- **Left.** If the leader too has started under the wrong clock, no process can tell it from an outage of that length. `test_known_issues_clocks.py` shows it.
- **Why that has no fix.** Take a site that loses power and returns ten minutes later by all its clocks. In one case ten minutes have passed, and rounds must
  become final again by themselves. In the other the clocks are wrong, and they must not. Disks, messages and clocks are the same in both, so any rule acts alike
  in both. A wait of any fixed length fails for a clock that stays wrong for longer, and delays every true recovery. The kernel's boot time would tell only if no
  machine had rebooted, and it is reboots that leave clocks wrong. To require a synchronized clock would stop sites that have no time server.
- **Since then** the replicas [use what evidence there is](../starts-under-a-wrong-clock.md).
- **Test.** `test_a_restart_while_both_clocks_are_ahead_closes_no_future_round`. Both cases failed before.
