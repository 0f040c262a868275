# Seeds of the gateway simulator that fail

Of the 17,090 seeds that were run from 1,001 on, 14 failed. The product was that of 1aa1813e, and the simulator that of the commit which adds this file. None is traced.

| seeds | breach |
| --- | --- |
| 7580, 13374 | An acknowledged reading is missing. Both runs have a retired journal. |
| 2707 | A reading without a time counts twice, after two restores with a journal that keeps no delivered readings. |
| 14628 | A held value is not repeated. |
| 3880, 8111, 8782, 11732, 13033 | A retirement, a handover or a restore does not finish. |
| 10720, 11759 | A gateway does not leave at SIGUSR1. |
| 12421, 14678, 14859 | No second copy comes, a sensor gets no success, and rounds stay open. |
