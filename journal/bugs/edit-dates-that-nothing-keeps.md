# Dates of edits that nothing keeps

Both are open, and have expected failures in `test_known_issues_edits.py` and `test_known_issues_upgrade.py`.

**Another directory's edit, undone by a restore.** With the log lost, a directory that never saw the edit has the same bytes as one that makes it for the first time.
The edit then takes effect now, and the former tenant reads the next one's rounds since its true date. To give the rounds since the backup to neither would take a tenant's own rounds at each true
first edit. The safe side that exists is that a restore suspends tenants' tokens until a person resumes them.

**A sender of 0.8.0 that is ahead.** It does not say that its rows are dated. Two minutes of rows for most sensors, with no gap, are the same messages as a replay's, and the rounds become final.
No edit can begin before those. One row that only leaps ahead puts nothing off.
