# When the gateway seals a round

**Problem.** A source submits whole rounds in order, but readings come late and out of order. Telegraf flushes every
10 s, and after an outage a broker or Telegraf delivers minutes of old readings. Sealing early loses them. Sealing late
lets the collector's 60 s grace run out. The options were weighed on paper, and the chosen rule is tested in
`tests/gateway/intake_test.cpp`; none was measured against another.

| option | why not |
| --- | --- |
| A fixed delay behind the clock | The first tick after a restart seals the whole backlog. |
| Seal once every sensor has a later reading | One dead sensor stops it, and reordered flushes are lost. |
| Follow the newest timestamp | One sender's backlog closes the rounds on the next sender's. A fast clock does the same. |
| Follow the oldest timestamp | One slow clock drags the whole segment past the grace. |

**Chosen:** a fixed delay of 15 s, and a hold while a backlog is expected or is gaining on the clock. A slow clock does
not gain, so it holds nobody up. No hold keeps a reading for more than about twice the delay. A longer default would
tolerate a missed flush, but a restart costs two delays of the grace, and every round would be final that much later.

A full spool seals only its older half, since the senders being turned away hold readings as old as its newest.

**Sealed means submitted.** A round is sealed only when it has credit, and the seal is synced before the round is sent.
One number on disk then tells a restart which rounds to offer again unchanged, as reusing the token requires.
