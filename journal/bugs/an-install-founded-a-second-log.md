# An install founded a second log

- **Found by** a model, as a tester.
- **How it showed.** A copy of the directory founded the log. The machines were replaced within a day, and `grove install --dir` in the original founded another.
- **Cause.** The founder's mark showed that a directory is no copy, but not that it has none.
- **Fix.** `grove init` makes the empty folder `uncopied` with an access time of 0. Any program that copies the directory lists it, which sets that time. The install founds only while it is 0.
  Founding only by `grove found` would be simpler, but would stop every script that follows the manuals of 0.7.0 and 0.8.0.
  Where no access times are kept, that showed nothing. So the install lists the folder itself, and founds only if the time then moves. `statvfs` would miss `chattr +A`, and file systems that have no such times.
- **Left.** A disk's snapshot leaves no trace.
- **Test.** `test_an_install_on_replaced_machines_founds_no_second_log`.
