# A first folder copied over a replica

**Problem.** `grove init` of 0.2.0 put an empty log into each replica's folder: `state`, `synced` and an empty first segment. Those
names are also a real log's, so copying the folder again, as the upgrade invited, emptied the log and everything that vouched for
it. The replica took the result for a fresh disk. 0.3.0 had changed new folders to a mark, and left old ones alone.

**Choice.** `grove init`, `apply` and `up` replace such a log with the mark. It is known by its `state`, which was written exactly
twice and has term 1, in a directory that no replica has used. A replica that runs inside `site/` keeps its log.

**Detection.**

| option | outcome |
| --- | --- |
| Compare the log with `synced`, checkpoints and later segments | Already there, and blind to a short history: the copy overwrites all that it has. |
| Compare with the index of results | Not built. The index lags the log, and is legitimately ahead after damage. |
| An id in `state` | Not built. The copy replaces it, and the format would change. |
| An empty file whose *name* is the id | Chosen. A copy adds a second, and cannot overwrite the first. |

Older replicas have no such file, so their `results/` folder shows use. A founder's mark now counts only in a directory that was
never used, so a wiped lone replica that has refused to start is not talked into a new history by a copy.

**Cost.** A replica of 0.3.0 that was started exactly once and never saw an election has the same `state` as a first log, and is
stopped too. It holds nothing. An older copy of the same directory has the same id, and counts as an old disk.
