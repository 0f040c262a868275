# The dry run of a retirement said the opposite

- **Found by** a model, as a tester.
- **How it showed.** It foretold a loss where a host had taken over.
- **Cause.** It did not listen, so nobody was alive.
- **Fix.** It listens and refuses as the command does.
- **Cost.** It takes up to 10 s.
- **Test.** `test_a_dry_run_spares_a_host_that_has_taken_over`
