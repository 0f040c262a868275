# The API's word let a gateway serve under a wrong clock

**Found by** the gateway simulator, as seeds 66836 and 81778 of 70e83b3, and traced by a model.

**How it showed.** A reading without a time was acknowledged for a round an hour ahead. The spool did not drain, or that round did not become final.

**Cause.** The gateway had restarted and not reached a relay, so it had only its own clock. The collector's API said that its leases stood, and it served.
With a clock that is behind, it would have refused true timestamps as `beyond_horizon`.

**Fix.** Until a grant has told it the time, the API's answer ends the doubt only if the leader's clock is within 30 s of the gateway's.

**Cost.** If either clock is wrong, such a gateway answers 503 until it reaches a relay.

**Test.** `AdmissionTest.TheApiAloneLetsNoGatewayServeUnderAWrongClock`
