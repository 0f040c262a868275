# Tags through time

**Problem.** Tags outside `group_by` change in place, and a token saw whole series by the present tags. Three scripts showed a tenant reading another's rounds or
silently losing its own, and the manual admitted a fourth way.

| option | verdict |
| --- | --- |
| Let the group's tags win, and freeze those of retired ids | Not built. It passes two scripts, and leaves the leak for any tag outside `group_by`. |
| A new series at each change of a tag | Not built. Sensors would get new ids, and senders be fenced, for a new time zone or register. |
| Former tags in the campus | Not built. Senders of earlier releases must read that format. |
| One first round for each token | Not built. A tenant who takes over one floor would lose the history of all its others. |
| Former tags in the collector's state, and hidden rounds for each series | Chosen. |

Each replica compares the campus before and after an edit, and keeps runs of sensors with the value that each lost. A token may read a series in the rounds in which no
sensor of it lacked the token's tags, stand-ins included. Reads, the search for occupied rounds and `expected` leave the others out. A series with hidden rounds is read by itself,
which I did not measure.

## Two cases that look alike

A floor gets its first `tenant` tag. Either the tenant has always been there, or has just moved in. The safe side is that the token gains nothing. So a campus that is
tagged late gives tenants no earlier history, unless their tokens name tags that were always there, such as the floor.

Queries without a limit took the other side: a new value of a whole series held for all its rounds. That rewrote final reports, so [now only a first value does](queries-by-each-rounds-tags.md).

## What is left

Edits before 0.9.0 left no trace, so their rounds went by the tags at the upgrade. Tokens are [now refused them](rounds-of-unknown-owners.md).
