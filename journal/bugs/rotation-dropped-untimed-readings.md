# A rotation dropped untimed readings

- **Found by** a model that tested gateways and deployments.
- **Showed as** 24 of 180 punctual readings refused, and 12 in a later round.
- **Cause.** Brokers' messages waited 2 s for a campus that the revoked token could not fetch, and were dated when taken. The watcher also looked only once a second.
- **Fix.** The watcher fetches at once, and a failure ends the wait.
- **Cost.** None. An API that is slow to answer can still delay them by up to 2 s.
- **Test.** `ReserveTest.BrokersWaitForAnEditOnlyWhileItCanBeHad`.

It came back by another way once gateways could get edits through their relays. After `grove rotate --all-keys`, a host got the campus that shuts out its own old key,
dropped its partner, and paused for 2.5 s: 19 of 184 readings were refused. Only the old script showed it. A campus from the relays is now passed over if it replaces a key of the gateway's own,
as the API's was. `test_hosts_stay_together_until_new_keys_are_installed` is the test.
