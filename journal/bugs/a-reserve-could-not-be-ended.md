# A reserve that lacked inputs could not be ended, and kept a full host from making room

- **Found by** a model that tested gateways and deployments.
- **Showed as** no finality in spite of `grove retire --force`, after the fix that keeps such a reserve from sealing. Beside a small disk, 166 changes of office in 100 s.
- **Cause.** A retirement spared any host that had taken over. The reserve's room counted, though it could take no readings.
- **Fix.** `--force` retires it. It leads, and its room counts, only while no host with all inputs is there.
- **Cost.** A full disk at the named host trims the reserve's copy too.
- **Test.** `test_reserves.py`, `Journal.AFullHostMakesRoomAndDoesNotYieldToOneThatLacksInputs`.
