# Redis Streams as the peer

Redis carries every reading to the centre, so the link decides its rate. It gets the tightest packing: 14 or
15 bits a reading on kestrel, where whole bytes would stop at 573 rounds/s.

`bench/redis/run.py kestrel.json --warm-up 3 --seconds 15`, Redis 7.0.15, `appendfsync always`, one link of
220 Mbit/s, eight connections:

| rounds in an entry | entries in flight on a connection | rounds/s in a 1 s trial |
| --- | --- | --- |
| 16 | 256 | 581 |
| 128 | 64 | 597 |
| 512 | 16 | 601 |
| 2,048 | 4 | 592 |

The best then held 599 rounds/s, 14.4 million readings/s, for 15 s.
