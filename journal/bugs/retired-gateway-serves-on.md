# A retired gateway served on in an outage

**Found by** a model that tested histories of requests.

**How it showed.** A gateway was stopped, retired, and started again while the collector was down. What it acknowledged never counted.

**Cause.** With nobody to ask, it served on after up to 2 minutes away, and a retirement takes seconds.

**Fix.** Both now use one time, 10 s. A retirement waits that long before it is committed, and only a gateway that was away for less serves unconfirmed. A reboot counts as long, since the clock may have stood still. Never serving unconfirmed was rejected: a crash in an outage would then stop the intake for no gain. Keeping the 2 minutes would have made each retirement take as long.

**Cost.** `grove retire` takes 10 s more. A gateway that is away for 10 s to 2 minutes, and can then reach neither a relay's route nor the API, answers 503 until it can. Earlier releases served on.

**What no fix can do.** A gateway that runs on while cut off from everything sees the same whether or not it is retired. It can only be safe by stopping in every outage, which is what its spool is for.

**Test.** `test_a_retired_gateway_that_restarts_in_an_outage_takes_nothing`
