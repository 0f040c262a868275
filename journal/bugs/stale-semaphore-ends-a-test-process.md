# A stale semaphore ended a process of a test

**Found** in a run of all end-to-end tests on a machine with a load of 100: `test_a_leap_of_the_clock_drops_nothing` waited for a replica that had not started.

**Cause.** The harness. libfaketime names a semaphore after its process id, and a killed process leaves it. A later process with that id ends before `main()`.
One helper function retried for that reason, and the other users of the library did not.

**Fix.** `with_clock` makes a semaphore with a name of its own and passes that on. The retry is gone. No limit has changed.

**Test.** By hand: with a stale semaphore for its very id, `date` fails under the old prefix and runs under the new.
