# A flipped bit in a spool's fetched campus changed values

- **Found by** a model, as a tester.
- **How it showed.** One bit changed in `campus.numbered`, and the gateway acknowledged and counted 2 at a scale of 77 as 114. A file that was cut short ended every start.
- **Cause.** It was the only file of a spool with content and no checksum, and its campus replaced the journal's.
- **Fix.** It has a checksum. A damaged one is passed over, since the journal and the API have the campus too.
- **Test.** `test_a_fetched_campus_is_used_only_if_it_is_whole`.

**A regression,** which a model found as a tester. With `--spool` at its `--dir`, a gateway put the checksum on the directory's own campus, which nothing could then read.
The fetched one now has another name there, and is rewritten only under the spool's lock. `test_a_spool_in_the_directory_leaves_that_campus_alone` shows it.
