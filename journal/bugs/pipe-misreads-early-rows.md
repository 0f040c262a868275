# A pipe kept its first guess

**Found by** a model that tested files and clients.

**How it showed.** 1234 was saved as 1.234, a date two years off, and two values swapped in the repeated hour.

**Cause.** Only a file got a second look.

**Fix.** A short pipe is held in memory and read as a file. A longer one stops at a guess that later rows could overturn. **Cost:** such streams now need `--decimal` or `--dates`, and a stream starts 0.3 s later. **Left:** between commas, `1.234` is still sent as decimals, since stopping would end most streams that programs write. A later quoted `"1.234,5"` stops the command and says so, but the earlier rows are saved.

**Test.** `test_send_streams.py` sends every sample as a pipe and as a stream.
