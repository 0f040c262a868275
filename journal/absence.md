# Absence

**Problem.** Every skipped cell travelled by name, so 5% of skips left kestrel-thin 10% of its bound. Results need only counts. But
`/missing` should answer as before where links have room, and health must never take a dead sensor for heard.

## Options

Only the last was built.

- **Drop all names on a full link.** Health then either goes blind or trusts the cover, which includes the dead.
- **A digest of who was heard, once a second.** Losing one is safe. But the edge cannot know that names will be dropped further
  up, so even a tidy campus would pay for it, and it tells `/missing` nothing about a given round.
- **Changes in silence that may be dropped too.** A merged partial is only as well named as its worst part, so with a few dozen
  children none would be.
- **Silence always, single skips in spare capacity.** The first relay calls a sensor silent after a second without a reading. That
  changes at most twice a second for a sensor, or twice for a rare reading, when the records are nearly empty anyway.
  The price is that on a full link a sensor's last reading may seem a second later than it was.

## What counts as spare

Kernel links, full speed, 10 s after 6 s, one run each, on a machine with one to four processes a core.

| rule | campus and skips | result |
| --- | --- | --- |
| names fill any link to 80% | kestrel-thin, 5% | 45% of the bound |
| to 25% while sources are held back | the same | 152% |

My guess had been that links which do not limit have room for free. They did not: the links of a few buildings filled with
unmerged partials, probably because names delayed some paths by more than relays wait.

Time and memory are capacity too. On kestrel the links have room for tens of millions of names a second, so each source has a
ration. It can save some up, or the replay of a small file would lose names. All sources then spent their savings in the first
second, and with half skipped a relay grew to 60 MB in one run and 148 MB in another. With at most 65,536 names waiting in a lane,
and few kept for resends, it took 15 MB.

| campus | skipped | % of the bound |
| --- | --- | --- |
| kestrel | 50% | 162 and 180 |
| kestrel-thin | 1%, 5%, 50%, 95% | 149, 152, 148, 162 |
| kestrel-thin-buildings | 5%, 50%, 95% | 126, 124, 135 |
| kestrel-thin-tenants | 1%, 50%, 95% | 147, 144, 217 |
| kestrel-floors | 1%, 5%, 50% | 89, 74 to 84, 97 |

kestrel-floors' links were 50 to 70% used in those runs, and a run without skips made 51%. So they show the busy machine,
and do not settle whether it meets the target.
