# `consensus` and `fuzz` failed under the sanitizers

**Found by** CI, which kept only their names.

**How it showed.** Both passed in that run's release build, so they failed under ASan. The run took 3,500 s, where one that passes takes 1,600.

**Cause.** Inferred, since the output was cut. Neither has a thread, a real clock or a drawn seed, and both pass under ASan on the same code, so
only their time can differ between machines. Each ran all its seeds in one process: 518 and 356 s of the limit of 1,200 on a busy machine. That CI ran at
half speed, with clang-tidy on every core beside them. Its stages add up to 3,500 s only if ASan's tests took about that limit.

**Fix.** Each runs as six processes. The seeds and the limit are the same, and the longest part is a third of the whole.

**Test.** `consensus_0` to `consensus_5`, and `fuzz_0` to `fuzz_5`.
