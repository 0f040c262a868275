# A reserve ousted a healthy host

- **Found by** a model that tested gateways and deployments.
- **Showed as** 9 of 18 gateways taking nothing, once the link to their reserve was cut.
- **Cause.** Both asked the keeper after 2 s, and the first request won.
- **Fix.** A reserve asks only after the keeper has answered it for 3.5 s, or 10 s with no inputs. Time in which the keeper is away does not count, or the race would only come later.
- **Cost.** A reserve takes over 1.5 s later, and one with no inputs delivers 8 s later.
- **Test.** `Journal.AReserveDoesNotOustAHostThatOnlyItCannotHear`.
