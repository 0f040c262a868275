# Seeds of the gateway simulator that fail

Of the 17,090 seeds that were run from 1,001 on, 14 failed. The product was that of 1aa1813e, and the simulator that of the commit which adds this file. None is traced to its end.

| seeds | breach |
| --- | --- |
| 7580 | An acknowledged reading is missing. After merges, splits and four restores the ledger itself retires a running journal, probably in `settle_overlaps`. |
| 13374 | An acknowledged reading is missing. A retirement hits the running successor too, probably since the simulator proposes it once for each machine, without the API's checks. |
| 2707 | A reading without a time counts twice, after two restores with a journal that keeps no delivered readings. |
| 14628 | A held value is not repeated. |
| 3880, 8111, 8782, 11732, 13033 | A retirement, a handover or a restore does not finish. In two of them `propose_expiry` refuses to retire a lost gateway: "a gateway speaks for these and other sensors". |
| 10720, 11759 | A gateway does not leave at SIGUSR1. |
| 12421, 14678, 14859 | No second copy comes, a sensor gets no success, and rounds stay open. |
