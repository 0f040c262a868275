# Dates of edits that nothing keeps

The cases of tenants have since [ended by another rule](../rounds-of-unknown-owners.md), which also removed the version with no values.

**Another directory's edit, undone by a restore.** With the log lost, a directory that never saw the edit has the same bytes as one that makes it for the first time.
The edit then takes effect now, and the former tenant reads the next one's rounds since its true date. To give the rounds since the backup to neither would take a tenant's own rounds at each true
first edit. The safe side that exists is that a restore suspends tenants' tokens until a person resumes them.

**A directory that has the edit, but no record of its date,** as after 0.8.0, does know that it is undone. It brought that back as of the backup, so the next tenant read the former's rounds.
Now the changed tags come back with no value, and get theirs in a further edit of the present. The rounds between are no token's, and the version rises by one more.
`test_no_tenant_reads_the_rounds_around_an_edit_that_has_no_date` failed before. Two cases are left:

- A later edit with a record takes in those before it that have none. Nothing says which of them changed a tag, and hiding the rounds would take a tenant's own in the usual case, where the recorded one did.
- If the tag is in `group_by`, the series decides, and rows that a sender sends again for those rounds count for the next tenant.

**A sender of 0.8.0 that is ahead.** It does not say that its rows are dated. Two minutes of rows for most sensors, with no gap, are the same messages as a replay's, and the rounds become final.
No edit can begin before those. One row that only leaps ahead puts nothing off.
