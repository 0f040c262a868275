# One edit without a record took the dates from all that a restore had undone

- **Found by** a model, as a tester.
- **How it showed.** After a restore onto new addresses, or with over 100 edits since the backup, a new tenant's token read the former tenant's readings.
- **Cause.** `grove apply` brought back no edit with its date if `edits/` lacked any version. `grove init` with new addresses wrote none, and nor did an apply whose answer was lost.
- **Fix.** Each recorded edit comes back with its date, and takes in the unrecorded ones before it. `grove init` records its edit. An apply first records the running version if that is missing.
- **Test.** `test_each_tenant_reads_only_their_own_time_again`, with `lacks_records`.
