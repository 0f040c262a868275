# Retention shrank a tenant's final total

**Found by** a model that tested tokens through edits.

**How it showed.** A count of 180 became 120 once only minutes were kept.

**Cause.** The minute or hour in which a floor changed hands was left out for both tenants.

**Fix.** The store keeps a [seam](../../docs/dev/blocks.md#the-model) at each edit: the finer slots of that minute and hour. Without one, the query is refused.

| option | verdict |
| --- | --- |
| Only refuse | Not built. Every long query of a tenant who had moved in would fail for good. |
| Both parts' sums in the manifest | Not built. A site that returns later still adds to that minute. |
| Keep the slots, and trim their blocks | Chosen. Late readings, copies and backups need nothing new. |

**Cost:** up to four small files for each of the last 2,048 edits.

**Test.** `test_retention_changes_no_total_of_either_tenant`, `Store.RangesEndAtASeamUntilItsHourIsDropped`
