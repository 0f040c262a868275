# Seeds that still fail

Any change of a message shifts the seeds, so replay each on its commit. None was tried on real processes.

| simulator | commit | seed | what happens |
| --- | --- | --- | --- |
| `grove-sim` | cb2e956 | 62405, 68950 | A new sensor joins rows that have been complete. |
