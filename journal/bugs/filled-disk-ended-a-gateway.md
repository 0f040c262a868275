# A disk that was filled to the last byte ended a gateway

- **Found by** a model, as a tester.
- **Showed as** an exit with "No space left on device", where senders should wait.
- **Cause.** The journal relied on its reserve, which another program can take.
- **Fix.** A record that finds no room waits in memory, and nothing after it counts as synced.
- **Left.** A start on such a disk still fails, since it writes small files again.
- **Test.** `test_filled_spool_disk.py`.
