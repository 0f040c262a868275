# A forgotten token refused what had counted

**Found by** a model, as a tester.

**How it showed.** A restarted feed heard `refused:fenced` for 20 readings in final results.

**Cause.** A stopped source took every later row for a new one.

**Fix.** A restart hears `unknown:expired`.

**Cost.** None.

**Test.** `test_restarted_sender_verdicts.py`: `test_nothing_is_known_of_a_forgotten_lease`
