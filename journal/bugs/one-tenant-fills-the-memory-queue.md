# One tenant filled the queue for memory

- **Found by** a model, as a tester.
- **Showed as** 6 to 7 s for anyone's `/v1/latest`, while one tenant kept 190 large pages going.
- **Cause.** All who waited for working memory stood in one line.
- **Fix.** Tokens take turns in that line. Unlimited readers are one party.
- **Test.** `Quota.ServesPartiesInTurn`
