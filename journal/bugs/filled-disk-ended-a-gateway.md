# A disk that was filled to the last byte ended a gateway

- **Found by** a model, as a tester.
- **Showed as** an exit with "No space left on device", where senders should wait.
- **Cause.** The journal relied on its reserve, which another program can take.
- **Fix.** A record that finds no room waits in memory, and nothing after it counts as synced. A first version measured the free space after the error, which may be back by then. The test failed once, most likely for that.
- **Left.** It still exits if it must begin another journal meanwhile.
- **Test.** `test_filled_spool_disk.py`.

**A regression,** which `test_journal.py` caught. A disk that refused writes while it showed free space kept a primary waiting, and nobody took over.
Such a write is tried once more, and then ends the process.
