Each cell is the median, then the worst run.

| case | campus | runs | rounds/s | share of bound | readings/s | p99 to saved, ms | p99 to final, ms | relay MB | relay cores | refused | wrong | level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline-max | kestrel | 3 | 4,700 / 4,683 | 0.9023 / 0.8992 |  | 786.4 / 794.6 | 794.6 / 802.8 | 10.72 / 10.72 | 12.45 / 12.46 | 0 / 0 | 0 / 0 | yes |
| baseline-max | kestrel-floors | 3 | 4,376 / 4,223 | 1.118 / 1.079 |  | 671.7 / 720.9 | 679.9 / 720.9 | 27.95 / 28.16 | 14.16 / 14.35 | 0 / 0 | 0 / 0 | no |
| baseline-max | kestrel-thin | 3 | 2,094 / 2,090 | 1.284 / 1.282 |  | 2,720 / 2,720 | 2,720 / 2,720 | 10.78 / 10.85 | 6.135 / 6.33 | 0 / 0 | 0 / 0 | yes |
| baseline-max | kestrel-thin-buildings | 3 | 285.6 / 283.2 | 1.153 / 1.143 |  | 3,342 / 3,342 | 3,342 / 3,342 | 10.95 / 10.96 | 2.523 / 2.536 | 0 / 0 | 0 / 0 | yes |
| baseline-max | kestrel-thin-tenants | 3 | 362 / 361.3 | 1.303 / 1.301 |  | 2,916 / 2,916 | 2,916 / 2,916 | 11.01 / 11.17 | 4.532 / 4.632 | 0 / 0 | 0 / 0 | yes |
| max | kestrel | 3 | 5,288 / 5,256 | 1.015 / 1.009 |  | 819.2 / 852 | 827.4 / 868.4 | 11.22 / 11.27 | 12.01 / 12.36 | 0 / 0 | 0 / 0 | yes |
| max | kestrel-floors | 3 | 4,916 / 4,914 | 1.256 / 1.255 |  | 647.2 / 647.2 | 639 / 647.2 | 28.82 / 29.4 | 14.87 / 15.14 | 0 / 0 | 0 / 0 | no |
| max | kestrel-thin-tenants | 3 | 362.4 / 361.1 | 1.305 / 1.3 |  | 1,966 / 1,966 | 1,966 / 1,966 | 10.85 / 10.86 | 4.252 / 4.274 | 0 / 0 | 0 / 0 | yes |
| max | kestrel-thin-buildings | 3 | 284.8 / 284 | 1.149 / 1.146 |  | 2,195 / 2,195 | 2,228 / 2,228 | 10.85 / 10.86 | 2.445 / 2.547 | 0 / 0 | 0 / 0 | yes |
| max | kestrel-thin | 3 | 2,111 / 2,086 | 1.295 / 1.28 |  | 1,819 / 1,819 | 1,819 / 1,835 | 11.2 / 11.26 | 5.813 / 5.962 | 0 / 0 | 0 / 0 | yes |
| baseline-40 | kestrel | 3 | 40 / 40 | 0.0077 / 0.0077 |  | 12.8 / 14.21 | 11.65 / 12.67 | 10.24 / 10.26 | 5.381 / 5.89 | 0 / 0 | 0 / 0 | yes |
| baseline-40 | kestrel-floors | 3 | 40 / 40 | 0.0102 / 0.0102 |  | 13.31 / 15.62 | 11.9 / 13.82 | 10.93 / 10.96 | 5.509 / 5.743 | 0 / 0 | 0 / 0 | yes |
| 40 | kestrel | 3 | 40 / 40 | 0.0077 / 0.0077 |  | 11.78 / 13.31 | 10.5 / 11.65 | 10.25 / 10.26 | 5.241 / 5.503 | 0 / 0 | 0 / 0 | yes |
| 40 | kestrel-floors | 3 | 40 / 40 | 0.0102 / 0.0102 |  | 12.67 / 12.67 | 11.26 / 11.26 | 10.7 / 10.7 | 5.422 / 5.449 | 0 / 0 | 0 / 0 | yes |
| faults-40 | kestrel | 3 | 40 / 40 | 0.0077 / 0.0077 | 960,000 / 960,000 | 172 / 249.9 | 4,719 / 4,850 | 10.71 / 10.78 | 6.077 / 6.753 | 0 / 0 | 0 / 0 | no |
| idle-starved | kestrel | 1 | 0.02 / 0.02 | 0 / 0 | 400 / 400 | 115.7 / 115.7 | 120.8 / 120.8 | 10.37 / 10.37 | 0.171 / 0.171 | 0 / 0 | 0 / 0 | no |
| idle | kestrel | 1 | 0.02 / 0.02 | 0 / 0 | 400 / 400 | 11.9 / 11.9 | 6.4 / 6.4 | 10.23 / 10.23 | 0.096 / 0.096 | 0 / 0 | 0 / 0 | yes |
| kill-at-80% | kestrel | 3 | 4,170 / 4,166 | 0.8007 / 0.7999 | 100,091,520 / 99,986,880 | 124.9 / 143.4 | 113.7 / 133.1 | 10.99 / 11 | 19.78 / 20 | 0 / 0 | 0 / 0 | yes |
| max-watched | kestrel | 1 | 5,372 / 5,372 | 1.032 / 1.032 | 128,936,400 / 128,936,400 | 794.6 / 794.6 | 802.8 / 802.8 | 11.27 / 11.27 | 14.6 / 14.6 | 0 / 0 | 0 / 0 | yes |
| overload | kestrel | 1 | 502.8 / 502.8 | 0.0965 / 0.0965 | 94,001,274 / 94,001,274 | inf / inf | 5,767 / 5,767 | 11.47 / 11.47 | 10.95 / 10.95 | 4,761,651,214 / 4,761,651,214 | 0 / 0 | yes |
| redis | kestrel | 2 | 598.4 / 597.1 |  | 14,361,592 / 14,331,238 |  |  |  |  |  |  | yes |
| shape | grid-tenant-200-300 | 1 | 341.2 / 341.2 | 1.137 / 1.137 | 3,275,200 / 3,275,200 | 3,965 / 3,965 | 3,932 / 3,932 | 11.18 / 11.18 | 2.016 / 2.016 | 0 / 0 | 0 / 0 | yes |
| shape | campus-floor-500-200 | 1 | 242 / 242 | 1.21 / 1.21 | 5,808,000 / 5,808,000 | 1,049 / 1,049 | 1,032 / 1,032 | 11.89 / 11.89 | 4.183 / 4.183 | 0 / 0 | 0 / 0 | no |
| shape | mesh-none-300-200 | 1 | 248.7 / 248.7 | 1.243 / 1.243 | 3,580,800 / 3,580,800 | 4,981 / 4,981 | 4,981 / 4,981 | 10.45 / 10.45 | 1.007 / 1.007 | 0 / 0 | 0 / 0 | yes |
| shape | ring-tenant-400-500 | 1 | 600 / 600 | 1.2 / 1.2 | 11,520,000 / 11,520,000 | 1,704 / 1,704 | 1,655 / 1,655 | 11.27 / 11.27 | 4.519 / 4.519 | 0 / 0 | 0 / 0 | yes |
| shape | campus-building-300-1000 | 1 | 1,203 / 1,203 | 1.203 / 1.203 | 17,319,600 / 17,319,600 | 1,212 / 1,212 | 1,212 / 1,212 | 11.57 / 11.57 | 3.354 / 3.354 | 0 / 0 | 0 / 0 | yes |
| shape-starved | ring-floor-200-2000 | 1 | 1,367 / 1,367 | 0.6834 / 0.6834 | 13,120,800 / 13,120,800 | 2,425 / 2,425 | 2,392 / 2,392 | 20.32 / 20.32 | 2.291 / 2.291 | 0 / 0 | 0 / 0 | yes |
| shape-starved | mesh-tenant-400-1000 | 1 |  |  |  |  |  |  |  |  |  | yes |
| shape-starved | grid-floor-100-5000 | 1 | 3,788 / 3,788 | 0.7575 / 0.7575 | 18,181,200 / 18,181,200 | 1,704 / 1,704 | 1,458 / 1,458 | 86.28 / 86.28 | 3.602 / 3.602 | 0 / 0 | 0 / 0 | yes |
| shape | mesh-tenant-100-10000 | 1 | 11,014 / 11,014 | 1.101 / 1.101 | 52,864,800 / 52,864,800 | 1,442 / 1,442 | 1,491 / 1,491 | 17.76 / 17.76 | 3.215 / 3.215 | 0 / 0 | 0 / 0 | no |
| shape | campus-tenant-400-2000 | 1 | 2,395 / 2,395 | 1.198 / 1.198 | 45,992,000 / 45,992,000 | 1,065 / 1,065 | 1,065 / 1,065 | 12.87 / 12.87 | 6.698 / 6.698 | 0 / 0 | 0 / 0 | yes |
| shape | ring-none-100-5000 | 1 | 6,295 / 6,295 | 1.259 / 1.259 | 30,214,000 / 30,214,000 | 1,065 / 1,065 | 925.7 / 925.7 | 11.21 / 11.21 | 1.61 / 1.61 | 0 / 0 | 0 / 0 | yes |
| shape | mesh-building-500-2000 | 1 | 2,195 / 2,195 | 1.097 / 1.097 | 52,670,000 / 52,670,000 | 1,704 / 1,704 | 1,720 / 1,720 | 14.86 / 14.86 | 12.26 / 12.26 | 0 / 0 | 0 / 0 | yes |
| shape | campus-none-200-10000 | 1 | 13,355 / 13,355 | 1.335 / 1.335 | 53,421,000 / 53,421,000 | 761.9 / 761.9 | 720.9 / 720.9 | 10.99 / 10.99 | 4.683 / 4.683 | 0 / 0 | 0 / 0 | yes |
| shape | grid-floor-100-5000 | 1 | 4,114 / 4,114 | 0.8227 / 0.8227 | 19,746,000 / 19,746,000 | 1,409 / 1,409 | 1,376 / 1,376 | 86.41 / 86.41 | 3.76 / 3.76 | 0 / 0 | 0 / 0 | yes |
| shape | mesh-tenant-400-1000 | 1 | 1,166 / 1,166 | 1.165 / 1.165 | 22,377,600 / 22,377,600 | 1,425 / 1,425 | 1,425 / 1,425 | 13.57 / 13.57 | 7.369 / 7.369 | 0 / 0 | 0 / 0 | yes |
| shape | ring-floor-200-2000 | 1 | 2,487 / 2,487 | 1.244 / 1.244 | 23,874,400 / 23,874,400 | 802.8 / 802.8 | 794.6 / 794.6 | 19.6 / 19.6 | 6.302 / 6.302 | 0 / 0 | 0 / 0 | yes |
| untidy-max | kestrel-thin | 3 | 1,803 / 1,478 | 1.106 / 0.9064 | 42,839,195 / 35,104,080 | 3,015 / 5,112 | 3,015 / 5,243 | 12.26 / 12.47 | 5.746 / 6.336 | 0 / 0 | 0 / 0 | no |
| untidy-max | kestrel-thin-buildings | 3 | 213.3 / 213.1 | 0.8611 / 0.8602 | 5,066,704 / 5,060,078 | 2,818 / 2,818 | 2,785 / 2,818 | 11.05 / 11.17 | 3.482 / 3.988 | 0 / 0 | 0 / 0 | no |
| untidy-max | kestrel-thin-tenants | 3 | 323.2 / 317.8 | 1.163 / 1.144 | 7,671,096 / 7,543,547 | 2,228 / 2,228 | 2,195 / 2,195 | 11.19 / 11.3 | 4.16 / 5.189 | 0 / 0 | 0 / 0 | no |
| untidy-max | kestrel | 2 | 5,125 / 5,064 | 0.9841 / 0.9724 | 121,717,386 / 120,330,437 | 852 / 868.4 | 860.2 / 876.5 | 11.33 / 11.33 | 13.97 / 14.45 | 0 / 0 | 0 / 0 | no |
| untidy-40 | kestrel | 1 | 40 / 40 | 0.0077 / 0.0077 | 950,030 / 950,030 | 22.27 / 22.27 | 409.6 / 409.6 | 10.27 / 10.27 | 8.861 / 8.861 | 0 / 0 | 0 / 0 | yes |
| untidy-max | kestrel-floors | 1 | 4,795 / 4,795 | 1.225 / 1.225 | 113,896,590 / 113,896,590 | 696.3 / 696.3 | 696.3 / 696.3 | 22.77 / 22.77 | 16.71 / 16.71 | 0 / 0 | 0 / 0 | yes |

| case | campus | fault | sensors | p99 to saved, ms | rate back after, s |
| --- | --- | --- | --- | --- | --- |
| faults-40 | kestrel | kill core0 (busiest-relay) | 12,078 / 12,078 | 97.28 / 109.6 | 0.07 / 0.07 |
| faults-40 | kestrel | pause core0 (busiest-relay) | 12,078 / 12,078 | 258.1 / 286.7 | 0.18 / 0.26 |
| faults-40 | kestrel | cut core0 (busiest-relay) | 12,078 / 12,078 | 253.9 / 290.8 | 0.18 / 0.27 |
| faults-40 | kestrel | kill collector-3 (leader) | 24,000 / 24,000 | 75.78 / 113.7 | 0.08 / 0.08 |
| faults-40 | kestrel | pause collector-1 (leader) | 24,000 / 24,000 | 434.2 / 458.8 | 0.35 / 0.41 |
| faults-40 | kestrel | kill b37-f1 and 49 more (tenth-of-relays) | 8,347 / 8,347 | 4,850 / 4,981 | 5.26 / 5.34 |
| kill-at-80% | kestrel | kill core0 (busiest-relay) | 12,078 / 12,078 | 198.7 / 213 | 0.12 / 0.15 |
