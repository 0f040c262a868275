# Retiring a cut-off segment stopped a gateway in reach

- **Found by** a model, as a tester.
- **How it showed.** With no `--force`, the gateway took no more readings of its healthy segment.
- **Cause.** The command listened in the named segment, and retired the whole journal.
- **Fix.** It listens in all of the journal's segments.
- **Cost.** Such a retirement needs `--force`.
- **Test.** `test_a_gateway_that_is_retired_while_cut_off_gives_no_more_success`
