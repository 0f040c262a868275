# A small write filled a gateway's memory

**Found by** a model that tested limits and permissions.

**How it showed.** One line in 81 KB of gzip took a gateway to 717 MB. 48 writes of 4 MiB at once took it to 1.3 GB.

**Cause.** A line could have 4 million fields, and every request built its batch at once.

**Fix.** A line has at most 10,000 tags and fields, and four more for each sensor. Only 32 MiB of large bodies are batches at a time.

**Cost.** A large request may wait behind others, also while those wait for a lease.

**Test.** `test_one_endless_line_takes_little_memory`, `test_large_requests_are_read_a_few_at_a_time`
