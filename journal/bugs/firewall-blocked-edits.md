# The manual's firewall kept edits from gateways

- **Found by** a model, as a tester.
- **Showed as** 30 of 30 readings of an added sensor dropped, with only a silent sensor in the status.
- **Cause.** A gateway gets the campus from the API, whose port the manual opened only to readers.
- **Fix.** The manual opens it to all hosts, and a gateway that fails to get an edit says so in the status.
- **Test.** `test_a_gateway_without_the_api_is_named_at_an_edit`.
