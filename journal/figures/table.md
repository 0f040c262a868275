Each cell is the median, then the worst run.

| case | campus | runs | rounds/s | share of bound | readings/s | p99 to saved, ms | p99 to final, ms | relay MB | relay cores | refused | wrong | level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline-max | kestrel | 3 | 4,538 / 4,491 | 0.8713 / 0.8623 | 108,917,600 / 107,789,200 | 819.2 / 843.8 | 827.4 / 852 | 10.8 / 10.83 | 12.72 / 12.74 | 0 / 0 | 0 / 0 | yes |
| baseline-max | kestrel-floors | 3 | 4,154 / 4,137 | 1.061 / 1.056 | 99,701,600 / 99,276,800 | 729.1 / 737.3 | 737.3 / 737.3 | 28.05 / 28.34 | 14.21 / 14.43 | 0 / 0 | 0 / 0 | no |
| baseline-max | kestrel-thin | 3 | 2,094 / 2,090 | 1.284 / 1.282 |  | 2,720 / 2,720 | 2,720 / 2,720 | 10.78 / 10.85 | 6.135 / 6.33 | 0 / 0 | 0 / 0 | yes |
| baseline-max | kestrel-thin-buildings | 3 | 285.6 / 283.2 | 1.153 / 1.143 |  | 3,342 / 3,342 | 3,342 / 3,342 | 10.95 / 10.96 | 2.523 / 2.536 | 0 / 0 | 0 / 0 | yes |
| baseline-max | kestrel-thin-tenants | 3 | 362 / 361.3 | 1.303 / 1.301 |  | 2,916 / 2,916 | 2,916 / 2,916 | 11.01 / 11.17 | 4.532 / 4.632 | 0 / 0 | 0 / 0 | yes |
| max | kestrel | 3 | 5,269 / 5,118 | 1.012 / 0.9826 | 126,448,800 / 122,820,800 | 843.8 / 909.3 | 868.4 / 925.7 | 10.85 / 10.88 | 10.75 / 10.93 | 0 / 0 | 0 / 0 | yes |
| max | kestrel-floors | 3 | 4,916 / 4,916 | 1.256 / 1.256 | 117,977,600 / 117,976,400 | 639 / 647.2 | 639 / 647.2 | 19.68 / 20.01 | 13.46 / 13.63 | 0 / 0 | 0 / 0 | yes |
| max | kestrel-thin-tenants | 3 | 361.9 / 361.1 | 1.303 / 1.3 | 8,685,200 / 8,666,000 | 1,950 / 1,950 | 1,950 / 1,950 | 10.63 / 10.63 | 3.981 / 4.257 | 0 / 0 | 0 / 0 | yes |
| max | kestrel-thin-buildings | 3 | 284.8 / 284 | 1.149 / 1.146 | 6,834,800 / 6,816,000 | 2,163 / 2,195 | 2,195 / 2,195 | 10.54 / 10.59 | 2.416 / 2.563 | 0 / 0 | 0 / 0 | yes |
| max | kestrel-thin | 3 | 2,112 / 2,111 | 1.296 / 1.295 | 50,697,200 / 50,670,800 | 1,819 / 1,819 | 1,819 / 1,819 | 10.8 / 10.86 | 5.449 / 5.871 | 0 / 0 | 0 / 0 | yes |
| baseline-40 | kestrel | 3 | 40 / 40 | 0.0077 / 0.0077 | 960,000 / 960,000 | 12.8 / 13.06 | 11.65 / 11.9 | 10.26 / 10.27 | 5.407 / 5.493 | 0 / 0 | 0 / 0 | yes |
| baseline-40 | kestrel-floors | 3 | 40 / 40 | 0.0102 / 0.0102 |  | 13.31 / 15.62 | 11.9 / 13.82 | 10.93 / 10.96 | 5.509 / 5.743 | 0 / 0 | 0 / 0 | yes |
| 40 | kestrel | 3 | 40 / 40 | 0.0077 / 0.0077 | 960,000 / 960,000 | 10.75 / 10.75 | 9.6 / 9.73 | 10.55 / 10.56 | 3.784 / 3.887 | 0 / 0 | 0 / 0 | yes |
| 40 | kestrel-floors | 3 | 40 / 40 | 0.0102 / 0.0102 | 960,000 / 960,000 | 11.39 / 12.16 | 10.5 / 11.01 | 10.53 / 10.55 | 3.891 / 4.255 | 0 / 0 | 0 / 0 | yes |
| idle-starved | kestrel | 1 | 0.02 / 0.02 | 0 / 0 | 400 / 400 | 115.7 / 115.7 | 120.8 / 120.8 | 10.37 / 10.37 | 0.171 / 0.171 | 0 / 0 | 0 / 0 | no |
| kill-at-80% | kestrel | 3 | 4,166 / 4,055 | 0.7998 / 0.7785 | 99,972,000 / 97,318,000 | 133.1 / 2,228 | 124.9 / 2,228 | 10.61 / 10.96 | 16.81 / 17 | 0 / 0 | 0 / 0 | no |
| max-watched | kestrel | 1 | 5,372 / 5,372 | 1.032 / 1.032 | 128,936,400 / 128,936,400 | 794.6 / 794.6 | 802.8 / 802.8 | 11.27 / 11.27 | 14.6 / 14.6 | 0 / 0 | 0 / 0 | yes |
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
| untidy-max | kestrel-thin | 3 | 1,945 / 1,944 | 1.193 / 1.192 | 46,174,525 / 46,139,388 | 1,884 / 1,884 | 1,884 / 1,884 | 10.98 / 10.99 | 5.236 / 5.243 | 0 / 0 | 0 / 0 | yes |
| untidy-max | kestrel-thin-buildings | 3 | 270 / 269.2 | 1.09 / 1.087 | 6,404,744 / 6,395,452 | 2,327 / 2,327 | 2,327 / 2,327 | 10.61 / 10.71 | 2.168 / 2.252 | 0 / 0 | 0 / 0 | yes |
| untidy-max | kestrel-thin-tenants | 3 | 357.2 / 356.1 | 1.286 / 1.282 | 8,476,052 / 8,453,928 | 1,966 / 1,966 | 1,966 / 1,966 | 10.78 / 10.83 | 4.063 / 4.107 | 0 / 0 | 0 / 0 | yes |
| untidy-max | kestrel | 6 | 4,833 / 4,059 | 0.928 / 0.7793 | 114,712,048 / 96,413,790 | 946.2 / 1,114 | 970.8 / 1,180 | 11.21 / 11.53 | 9.684 / 10.32 | 0 / 0 | 0 / 0 | yes |
| untidy-max | kestrel-floors | 3 | 4,699 / 4,248 | 1.2 / 1.085 | 111,458,256 / 100,767,849 | 720.9 / 802.8 | 729.1 / 811 | 16.67 / 17.08 | 13.15 / 13.26 | 0 / 0 | 0 / 0 | yes |
| shape-60s | campus-none-500-50 | 1 | 59.65 / 59.65 | 1.193 / 1.193 |  | 17,302 / 17,302 | 17,302 / 17,302 | 9.63 / 9.63 | 0.856 / 0.856 | 0 / 0 | 0 / 0 | yes |
| shape-60s | chain-none-100-100 | 1 | 111.8 / 111.8 | 1.118 / 1.118 |  | 146,801 / 146,801 | 136,315 / 136,315 | 9.81 / 9.81 | 0.268 / 0.268 | 0 / 0 | 0 / 0 | yes |
| shape-60s | chain-none-500-2000 | 3 | 2,364 / 320 | 1.182 / 0.16 |  | 28,312 / 88,080 | 28,312 / 77,595 | 12.76 / 12.8 | 5.477 / 6.173 | 0 / 0 | 0 / 0 | yes |
| shape-60s | chain-tenant-300-50 | 1 | 59.17 / 59.17 | 1.183 / 1.183 |  | 39,322 / 39,322 | 39,322 / 39,322 | 9.61 / 9.61 | 1.719 / 1.719 | 0 / 0 | 0 / 0 | yes |
| shape-60s | grid-floor-100-5000 | 1 | 5,839 / 5,839 | 1.168 / 1.168 |  | 999.4 / 999.4 | 983 / 983 | 20.7 / 20.7 | 5.24 / 5.24 | 0 / 0 | 0 / 0 | yes |
| long-untidy-max | kestrel-thin-buildings | 1 | 268 / 268 | 1.082 / 1.082 |  | 2,327 / 2,327 | 2,359 / 2,359 | 10.01 / 10.01 | 2.404 / 2.404 | 0 / 0 | 0 / 0 | yes |
| shape-60s | grid-tenant-200-300 | 1 | 337 / 337 | 1.123 / 1.123 |  | 3,965 / 3,965 | 3,965 / 3,965 | 9.75 / 9.75 | 1.988 / 1.988 | 0 / 0 | 0 / 0 | yes |
| shape-60s | mesh-building-500-2000 | 1 | 2,306 / 2,306 | 1.153 / 1.153 |  | 1,769 / 1,769 | 1,769 / 1,769 | 12.48 / 12.48 | 10.62 / 10.62 | 0 / 0 | 0 / 0 | yes |
| shape-60s | mesh-none-300-200 | 1 | 264.5 / 264.5 | 1.322 / 1.322 |  | 4,850 / 4,850 | 4,850 / 4,850 | 9.45 / 9.45 | 1.102 / 1.102 | 0 / 0 | 0 / 0 | yes |
| shape-60s | ring-building-300-50 | 1 | 55.63 / 55.63 | 1.113 / 1.113 |  | 9,568 / 9,568 | 9,568 / 9,568 | 9.47 / 9.47 | 0.945 / 0.945 | 0 / 0 | 0 / 0 | yes |
| shape-60s | campus-building-300-1000 | 1 | 1,203 / 1,203 | 1.203 / 1.203 |  | 1,180 / 1,180 | 1,180 / 1,180 | 9.79 / 9.79 | 3.085 / 3.085 | 0 / 0 | 0 / 0 | yes |
| shape-60s | chain-floor-400-500 | 1 | 468.9 / 468.9 | 0.9379 / 0.9379 |  | 7,340 / 7,340 | 7,340 / 7,340 | 16.22 / 16.22 | 12.34 / 12.34 | 0 / 0 | 0 / 0 | yes |
| shape-60s | mesh-floor-300-50 | 1 | 55.98 / 55.98 | 1.12 / 1.12 |  | 4,653 / 4,653 | 4,653 / 4,653 | 9.75 / 9.75 | 1.621 / 1.621 | 0 / 0 | 0 / 0 | yes |
| shape-60s | ring-none-100-5000 | 1 | 6,123 / 6,123 | 1.224 / 1.224 |  | 909.3 / 909.3 | 917.5 / 917.5 | 10 / 10 | 1.827 / 1.827 | 0 / 0 | 0 / 0 | yes |
| shape-60s | campus-floor-500-200 | 1 | 237.8 / 237.8 | 1.189 / 1.189 |  | 884.7 / 884.7 | 868.4 / 868.4 | 10.19 / 10.19 | 3.915 / 3.915 | 0 / 0 | 0 / 0 | yes |
| shape-60s | chain-building-200-10000 | 1 | 12,199 / 12,199 | 1.22 / 1.22 |  | 3,375 / 3,375 | 3,375 / 3,375 | 13.22 / 13.22 | 8.438 / 8.438 | 0 / 0 | 0 / 0 | yes |
| shape-60s | grid-none-400-1000 | 1 | 1,161 / 1,161 | 1.161 / 1.161 |  | 7,864 / 7,864 | 7,799 / 7,799 | 9.62 / 9.62 | 2.865 / 2.865 | 0 / 0 | 0 / 0 | yes |
| shape-60s | ring-none-500-300 | 1 | 358.1 / 358.1 | 1.194 / 1.194 |  | 6,226 / 6,226 | 6,226 / 6,226 | 9.43 / 9.43 | 1.949 / 1.949 | 0 / 0 | 0 / 0 | yes |
| shape-60s | campus-none-200-10000 | 1 | 13,282 / 13,282 | 1.328 / 1.328 |  | 720.9 / 720.9 | 696.3 / 696.3 | 9.98 / 9.98 | 4.301 / 4.301 | 0 / 0 | 0 / 0 | yes |
| shape-60s | grid-building-500-100 | 1 | 114.3 / 114.3 | 1.143 / 1.143 |  | 7,471 / 7,471 | 7,471 / 7,471 | 9.65 / 9.65 | 2.697 / 2.697 | 0 / 0 | 0 / 0 | yes |
| shape-60s | mesh-tenant-100-10000 | 1 | 12,781 / 12,781 | 1.278 / 1.278 |  | 811 / 811 | 761.9 / 761.9 | 13.17 / 13.17 | 3.526 / 3.526 | 0 / 0 | 0 / 0 | yes |
| shape-60s | mesh-tenant-400-1000 | 1 | 1,159 / 1,159 | 1.159 / 1.159 |  | 1,425 / 1,425 | 1,409 / 1,409 | 11.45 / 11.45 | 5.872 / 5.872 | 0 / 0 | 0 / 0 | yes |
| shape-60s | campus-tenant-400-2000 | 1 | 2,687 / 2,687 | 1.343 / 1.343 |  | 737.3 / 737.3 | 712.7 / 712.7 | 11.22 / 11.22 | 8.269 / 8.269 | 0 / 0 | 0 / 0 | yes |
| shape-60s | ring-floor-200-2000 | 1 | 2,480 / 2,480 | 1.24 / 1.24 |  | 794.6 / 794.6 | 794.6 / 794.6 | 12.44 / 12.44 | 5.057 / 5.057 | 0 / 0 | 0 / 0 | yes |
| shape-60s | ring-tenant-400-500 | 1 | 591.5 / 591.5 | 1.183 / 1.183 |  | 1,606 / 1,606 | 1,606 / 1,606 | 9.92 / 9.92 | 4.837 / 4.837 | 0 / 0 | 0 / 0 | yes |
| trial-before-memory-fixes | campus-none-500-50 | 1 |  |  |  |  |  |  |  |  |  | yes |
| trial-before-memory-fixes | chain-none-100-100 | 1 |  |  |  |  |  |  |  |  |  | yes |
| trial-before-memory-fixes | chain-tenant-300-50 | 1 | 51.47 / 51.47 | 1.029 / 1.029 | 741,120 / 741,120 | 39,846 / 39,846 | 39,846 / 39,846 | 10.65 / 10.65 | 1.675 / 1.675 | 0 / 0 | 0 / 0 | yes |
| trial-before-memory-fixes | kestrel-thin-buildings | 1 | 268.8 / 268.8 | 1.085 / 1.085 | 6,377,748 / 6,377,748 | 2,327 / 2,327 | 2,327 / 2,327 | 10.94 / 10.94 | 2.982 / 2.982 | 0 / 0 | 0 / 0 | no |
| trial-before-memory-fixes | mesh-floor-300-50 | 1 | 55.95 / 55.95 | 1.119 / 1.119 | 805,680 / 805,680 | 4,653 / 4,653 | 4,653 / 4,653 | 10.76 / 10.76 | 1.675 / 1.675 | 0 / 0 | 0 / 0 | yes |
| trial-before-memory-fixes | ring-building-300-50 | 1 | 55.08 / 55.08 | 1.102 / 1.102 | 793,200 / 793,200 | 9,699 / 9,699 | 9,699 / 9,699 | 10.48 / 10.48 | 0.995 / 0.995 | 0 / 0 | 0 / 0 | yes |
| trial-idle-chapters-dropped | campus-none-500-50 | 1 | 60.5 / 60.5 | 1.21 / 1.21 | 1,452,000 / 1,452,000 | 14,811 / 14,811 | 14,811 / 14,811 | 10.55 / 10.55 | 1.072 / 1.072 | 0 / 0 | 0 / 0 | yes |
| trial-idle-chapters-dropped | grid-building-500-100 | 1 | 113.4 / 113.4 | 1.134 / 1.134 | 2,721,600 / 2,721,600 | 7,471 / 7,471 | 7,471 / 7,471 | 10.65 / 10.65 | 3.811 / 3.811 | 0 / 0 | 0 / 0 | yes |
| trial-idle-chapters-dropped | grid-floor-100-5000 | 2 | 5,716 / 5,365 | 1.143 / 1.073 | 27,434,780 / 25,752,600 | 983 / 1,163 | 974.8 / 1,163 | 21.43 / 22.13 | 5.197 / 6.023 | 0 / 0 | 0 / 0 | no |
| trial-idle-chapters-dropped | kestrel-thin-buildings | 1 | 270.3 / 270.3 | 1.091 / 1.091 | 6,417,236 / 6,417,236 | 2,327 / 2,327 | 2,327 / 2,327 | 10.98 / 10.98 | 3.306 / 3.306 | 0 / 0 | 0 / 0 | yes |
| trial-idle-chapters-dropped | mesh-floor-300-50 | 2 | 55.89 / 55.85 | 1.118 / 1.117 | 804,720 / 804,240 | 4,686 / 4,719 | 4,719 / 4,784 | 10.79 / 10.83 | 2.007 / 2.094 | 0 / 0 | 0 / 0 | yes |
| trial-one-heap | grid-floor-100-5000 | 1 | 5,825 / 5,825 | 1.165 / 1.165 | 27,960,320 / 27,960,320 | 983 / 983 | 983 / 983 | 21.89 / 21.89 | 5.149 / 5.149 | 0 / 0 | 0 / 0 | yes |
| trial-four-heaps | grid-floor-100-5000 | 1 | 5,777 / 5,777 | 1.155 / 1.155 | 27,728,880 / 27,728,880 | 1,024 / 1,024 | 1,049 / 1,049 | 22.88 / 22.88 | 5.099 / 5.099 | 0 / 0 | 0 / 0 | yes |
| 16-cores-max-before | kestrel | 1 | 3,533 / 3,533 | 0.6783 / 0.6783 | 84,787,200 / 84,787,200 | 1,294 / 1,294 | 1,343 / 1,343 | 12.4 / 12.4 | 9.275 / 9.275 | 0 / 0 | 0 / 0 | yes |
| 16-cores-overload-before | kestrel | 3 | 1,174 / 0 | 0.2255 / 0 | 52,905,463 / 42,682,063 | inf / inf | 11,534 / 12,714 | 12.21 / 12.22 | 7.254 / 7.337 | 6,775,501,963 / 7,574,269,957 | 0 / 0 | no |
| 16-cores-max | kestrel | 2 | 4,553 / 4,518 | 0.8742 / 0.8675 | 109,272,800 / 108,432,000 | 987.1 / 991.2 | 1,004 / 1,008 | 11.14 / 11.3 | 8.488 / 8.615 | 0 / 0 | 0 / 0 | yes |
| 16-cores-overload | kestrel | 2 | 2,998 / 2,839 | 0.5757 / 0.5451 | 89,771,668 / 86,062,852 | inf / inf | 5,374 / 5,571 | 12.88 / 13.54 | 7.691 / 7.709 | 6,106,145,128 / 6,217,042,087 | 0 / 0 | yes |
| long-max | kestrel-floors | 1 | 4,909 / 4,909 | 1.254 / 1.254 |  | 655.4 / 655.4 | 655.4 / 655.4 | 20.43 / 20.43 | 13.19 / 13.19 | 0 / 0 | 0 / 0 | yes |
| untidy-max-absentees | kestrel-thin-buildings | 1 | 270 / 270 | 1.09 / 1.09 |  | 2,327 / 2,327 | 2,327 / 2,327 | 10.61 / 10.61 | 2.4 / 2.4 | 0 / 0 | 0 / 0 | yes |
| untidy-max-absentees | ring-tenant-400-500 | 1 | 546.1 / 546.1 | 1.092 / 1.092 |  | 1,737 / 1,737 | 1,737 / 1,737 | 10.82 / 10.82 | 4.992 / 4.992 | 0 / 0 | 0 / 0 | yes |
| overload-60s | kestrel | 2 | 3,405 / 2,267 | 0.6537 / 0.4352 |  | inf / inf | 4,932 / 5,833 | 13.76 / 15.63 | 9.639 / 9.85 | 10,281,303,606 / 11,063,073,818 | 0 / 0 | yes |
| untidy-max-absentees | kestrel | 1 | 4,536 / 4,536 | 0.8709 / 0.8709 |  | 1,024 / 1,024 | 1,065 / 1,065 | 11.47 / 11.47 | 10.38 / 10.38 | 0 / 0 | 0 / 0 | yes |
| untidy-max-absentees | kestrel-thin | 1 | 1,950 / 1,950 | 1.196 / 1.196 |  | 1,901 / 1,901 | 1,884 / 1,884 | 11.13 / 11.13 | 5.848 / 5.848 | 0 / 0 | 0 / 0 | yes |
| untidy-max-absentees | kestrel-thin-tenants | 1 | 356.6 / 356.6 | 1.284 / 1.284 |  | 1,982 / 1,982 | 1,966 / 1,966 | 10.67 / 10.67 | 4.32 / 4.32 | 0 / 0 | 0 / 0 | yes |
| trial | chain-none-500-2000 | 1 | 2,375 / 2,375 | 1.188 / 1.188 | 57,010,400 / 57,010,400 | 28,049 / 28,049 | 28,049 / 28,049 | 12.55 / 12.55 | 5.782 / 5.782 | 0 / 0 | 0 / 0 | yes |
| untidy-15s-before | kestrel | 3 | 4,787 / 4,710 | 0.919 / 0.9043 |  | 925.7 / 958.5 | 933.9 / 974.9 | 11.61 / 11.62 | 11.38 / 11.81 | 0 / 0 | 0 / 0 | yes |
| untidy-15s-after | kestrel | 3 | 4,914 / 4,703 | 0.9436 / 0.9029 |  | 884.7 / 950.3 | 892.9 / 966.7 | 11.15 / 11.41 | 10.06 / 10.16 | 0 / 0 | 0 / 0 | yes |
| idle | kestrel | 3 | 0.02 / 0.02 | 0 / 0 | 400 / 400 | 14.98 / 19.97 | 8.7 / 9.09 | 10.55 / 10.61 | 0.066 / 0.07 | 0 / 0 | 0 / 0 | yes |
| untidy-40 | kestrel | 3 | 40 / 39.98 | 0.0077 / 0.0077 | 949,293 / 948,816 | 17.92 / 18.69 | 405.5 / 409.6 | 10.53 / 10.54 | 5.812 / 5.827 | 0 / 0 | 0 / 0 | yes |
| faults-40-before-alarm-fix | kestrel | 3 | 40 / 40 | 0.0077 / 0.0077 | 960,000 / 960,000 | 165.9 / 344.1 | 4,588 / 4,653 | 10.56 / 10.58 | 3.504 / 3.914 | 0 / 0 | 0 / 0 | no |
| overload | kestrel | 3 | 4,762 / 4,622 | 0.9143 / 0.8875 | 119,196,483 / 117,620,470 | inf / inf | 3,834 / 3,834 | 15.65 / 17.7 | 9.52 / 9.609 | 9,034,383,034 / 9,339,653,295 | 0 / 0 | yes |
| redis | kestrel | 3 | 599.9 / 599.8 |  | 14,397,355 / 14,395,529 |  |  |  |  |  |  | yes |
| max-beside-redis | kestrel | 3 | 5,427 / 5,407 | 1.042 / 1.038 | 130,240,000 / 129,778,800 | 770 / 770 | 770 / 770 | 10.55 / 10.63 | 9.626 / 10.94 | 0 / 0 | 0 / 0 | yes |
| per-sensor-40 | kestrel | 1 | 40 / 40 | 0.0077 / 0.0077 | 960,000 / 960,000 | 270.3 / 270.3 | 290.8 / 290.8 | 28.46 / 28.46 | 16.85 / 16.85 | 0 / 0 | 0 / 0 | yes |
| 40 | kestrel-x10 | 1 | 39.9 / 39.9 | 0.0077 / 0.0077 | 9,576,000 / 9,576,000 | 868.4 / 868.4 | 974.9 / 974.9 | 11.4 / 11.4 | 23.67 / 23.67 | 0 / 0 | 0 / 0 | yes |
| faults-40 | kestrel | 3 | 40 / 40 | 0.0077 / 0.0077 | 960,000 / 960,000 | 139.3 / 151.6 | 4,653 / 4,653 | 10.55 / 10.56 | 2.903 / 2.96 | 0 / 0 | 0 / 0 | no |
| per-sensor-max | kestrel | 1 | 1,588 / 1,588 | 0.3048 / 0.3048 | 38,106,000 / 38,106,000 | 1,819 / 1,819 | 2,884 / 2,884 | 36.36 / 36.36 | 15.93 / 15.93 | 0 / 0 | 0 / 0 | yes |

| case | campus | fault | sensors | p99 to saved, ms | rate back after, s |
| --- | --- | --- | --- | --- | --- |
| kill-at-80% | kestrel | kill core0 (busiest-relay) | 12,078 / 12,078 | 137.2 / 843.8 | 0.06 / 0.76 |
| faults-40-before-alarm-fix | kestrel | kill core0 (busiest-relay) | 12,078 / 12,078 | 12.67 / 18.69 | 0.09 / 0.09 |
| faults-40-before-alarm-fix | kestrel | pause core0 (busiest-relay) | 12,078 / 12,078 | 253.9 / 991.2 | 0.18 / 0.97 |
| faults-40-before-alarm-fix | kestrel | cut core0 (busiest-relay) | 12,078 / 12,078 | 251.9 / 256 | 0.18 / 0.19 |
| faults-40-before-alarm-fix | kestrel | kill collector-1 (leader) | 24,000 / 24,000 | 47.1 / 59.9 | 0.08 / 0.09 |
| faults-40-before-alarm-fix | kestrel | pause collector-2 (leader) | 24,000 / 24,000 | 421.9 / 442.4 | 0.37 / 0.37 |
| faults-40-before-alarm-fix | kestrel | kill b48-f5 and 49 more (tenth-of-relays) | 5,283 / 5,283 | 4,915 / 4,915 | 5.16 / 5.17 |
| faults-40 | kestrel | kill core0 (busiest-relay) | 12,078 / 12,078 | 16.9 / 22.78 | 0.09 / 0.09 |
| faults-40 | kestrel | pause core0 (busiest-relay) | 12,078 / 12,078 | 245.8 / 249.9 | 0.18 / 0.19 |
| faults-40 | kestrel | cut core0 (busiest-relay) | 12,078 / 12,078 | 245.8 / 247.8 | 0.19 / 0.19 |
| faults-40 | kestrel | kill collector-1 (leader) | 24,000 / 24,000 | 51.71 / 57.34 | 0.08 / 0.08 |
| faults-40 | kestrel | pause collector-2 (leader) | 24,000 / 24,000 | 389.1 / 434.2 | 0.36 / 0.36 |
| faults-40 | kestrel | kill b48-f5 and 49 more (tenth-of-relays) | 5,283 / 5,283 | 4,915 / 4,915 | 5.16 / 5.18 |
