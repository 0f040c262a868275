# A slow clock with no uplink ended holds

**Found by** the gateway's simulator.

**How it showed.** Seed 156933 of the gateway's simulator: a host that was an hour behind refused timely values as too early.

**Cause.** The horizon went by the host's clock, even if that was before the journal's last service.

**Fix.** It is then at least the last service and the time since. The host cannot know how long it was away, so later readings get 503 or stay with their
broker. **Cost:** one such reading holds up its broker until the collector is heard.

**Test.** `AStartWithASlowClockAndNoUplinkEndsNoHold`, `test_a_slow_clock_with_no_uplink_refuses_no_timely_value`
