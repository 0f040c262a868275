# Scattered times got the leeway

**Found by** a model that tested files and clients.

**How it showed.** 98 of 2,000 streamed readings counted in the next hour, and a small file moved 23:58 into February.

**Cause.** No evidence passed for bunching, and a stream was judged by its first rows for good.

**Fix.** More times must lie near the starts than chance explains, and a stream is judged by all its times so far. **Left:** its first early times may therefore stay in their own rounds where a file would move them. A note then says so.

**Test.** `test_scattered_times_stay_in_their_own_rounds`, `test_a_stream_of_a_logger_gets_its_leeway`
