# A restarted feed heard a false refusal

**Found by** a model that tested files and clients.

**How it showed.** A feed came back under its token after another had fenced it, or after an edit. Readings that were in final
results were `refused:fenced` or `refused:not_allowed`.

**Cause.** Once a source had stopped, it refused every round, even those that its grant had settled. After an edit it also asked
with the wrong ids.

**Fix.** Such rounds are judged by the grant, and an ordinary restart [finds its lease's ids](edit-strands-binding-sender.md) too.
The horizon counts from where the lease stands.

**Test.** `test_an_ordinary_restart_hears_of_what_was_saved_before_its_lease_ended`
