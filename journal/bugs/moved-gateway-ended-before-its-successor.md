# A moved gateway ended before its successor ran

- **Found by** a model that tested gateways and deployments.
- **Showed as** 0 of 30 rounds taken until the new machine was up.
- **Cause.** Any connected host passed for a successor, even a reserve or one that was dismissed too.
- **Fix.** Hosts tell each other their tenure. An heir has caught up, stays, and is no reserve. A dismissal is heard for a second before anyone acts on it.
- **Cost.** A move takes a second longer.
- **Test.** `ReserveTest.ADismissedPrimaryWaitsForAnHeir`, `ADismissedStandbyStaysIfItsPrimaryGoes`, `Journal.NeitherAReserveNorADismissedHostIsAnHeir`.
