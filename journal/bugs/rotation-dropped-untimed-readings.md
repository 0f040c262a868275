# A rotation dropped untimed readings

- **Found by** a model that tested gateways and deployments.
- **Showed as** 24 of 180 punctual readings refused, and 12 in a later round.
- **Cause.** Brokers' messages waited 2 s for a campus that the revoked token could not fetch, and were dated when taken. The watcher also looked only once a second.
- **Fix.** The watcher fetches at once, and a failure ends the wait.
- **Cost.** None. An API that is slow to answer can still delay them by up to 2 s.
- **Test.** `ReserveTest.BrokersWaitForAnEditOnlyWhileItCanBeHad`.
