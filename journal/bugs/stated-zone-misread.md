# Stated zones were misread

**Found by** a model that tested files and clients.

**How it showed.** Seven files that state their zone were saved at other times.

**Cause.** The first offset in a remark won, even inside a name. An unknown zone meant UTC, and -240 meant -02:40.

**Fix.** A name beats an offset. A place beside an offset, an unknown zone and an offset of three digits stop the command.

**Test.** `test_a_stated_zone_is_used_or_stops_the_file`
