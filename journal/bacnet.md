# Reading BACnet/IP

Most buildings' sensors are BACnet objects, and reading them took a script outside all of Grove's guarantees. Debian and conda-forge have no C
library, so the codec is our own. No real device, router or BBMD was at hand: the peers are a simulator and @bacnet-js/client 3.3.2, whose
router and BBMD are our glue around its codec. tshark decodes what we send.

## What each rule gains by itself

Each line is `bacnet_test` with that one rule taken out.

| rule | without it | with it |
| --- | --- | --- |
| An invoke id differs from an equal request's last 48 | With a plain counter and a poll of exactly 256 requests, copies of answers counted 2 s and 10 s late | none counts |
| A value is dated by its request | Dated by the answer, values landed up to 2.5 s after they were read | under a round |
| Turns on a trunk | 30 devices at 38,400 baud queued 47 frames in the router, and one got 3 polls in 120 s | at most 3 frames, and 10 to 14 polls each |
| A lane for slow and dead devices | Beside 15 slow or dead ones, a prompt device got 2 of 10 polls | 9 to 11 |
| Each poll checks `bacnet_device` | After two devices swapped addresses, each counted for the other | refused |

## A notification is only a hint

The usual client takes the value from the notification. But that has no time, number, unit or reliability, so a copy or a reordered one would
hold an old value until the next check. We read the object instead. It costs one exchange for each change, at most one in a round, and loses a
pulse that is shorter than that exchange. In return there is one path for all values. Unconfirmed notifications then suffice, and no device
retries against a gateway that has gone. The other design was not built.

Units are read in every poll, for 8 of an object's 48 bytes. A cache would count a switch from °F to °C wrongly until it expired.

## What went wrong

- The greeting was first one ReadPropertyMultiple. A missing first object then looked like a device without that service: 5,000 requests in
  10 s in place of under 300. A device that came back between a greeting and its probe would have fared alike. The greeting now uses single reads.
- Resting an object after two polls with any silence let mere noise rest a good one for ten minutes, which the fuzzer found. It now takes
  three polls in which its first property is unanswered, the last two of them alone.
- The first benchmarks gave 12,000 to 16,000 readings/s, because one Node process could not play 200 devices on the busy machine. It now has six.

## Figures

`bench/gateway/bacnet.py`, on 32 shared cores at a load of 40 to 70, with every value converted from °F and every sum checked:

| devices | readings/s | gateway's cores | memory |
| --- | --- | --- | --- |
| 200 of 100 points, three runs | 20,000 of 20,000 in each | 0.25, 0.23, 0.28 | 152 to 156 MB |
| the same, 20 of them dead | 18,000 of 18,000 | 0.21 | 152 MB |

Those are with the gateway that had a spool. One run with the journal, in a single copy, gave 20,000 at 0.30 cores and 144 MB.
Discovery of the 20,000 points took 4.6 s, of which 4.5 s is the wait for I-Ams, and the import 1.1 s.
