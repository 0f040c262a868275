# The audit's moving device stayed behind

- **Found by** a model, in 4 of 40 site audits at load averages of 100 to 200.
- **Showed as** "waited 120 s for b-1-mover.0 to be moved", while both gateways served.
- **Cause.** The device makes four requests for each round of 0.1 s. Starved, it needed longer than a round for them, so after an outage each
  backlog was longer than the lateness again, and all its readings were rightly refused as late.
- **Fix.** After two such backlogs in a row, it goes on with its newest readings. The backlog of an outage is still sent as before.
