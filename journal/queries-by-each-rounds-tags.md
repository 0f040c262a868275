# Every query goes by the tags of each round

**Problem.** Only tokens used the tags' history. The owner's queries gave a whole series its present value, so a change of tenant rewrote final reports.
In `tenant_edit_rewrites_final_report`, a past day went from 48 and 24 readings by tenant to 24 and 48, and was still called final.
Around that one wrong rule, five kinds of exception had grown (`split`, `mislabelled`, `mixed`, `past_splits` and `relabelled`), each with its own refusal.

| option | verdict |
| --- | --- |
| Refuse a query by a tag for the rounds before its last change. | Not built. It is safe, but no monthly report could be made after any tenant had moved. |
| A new series at each change of a tag. | Not built. Sensors would get new ids, and senders be fenced, for a new time zone. |
| Read each version of the campus by its own selection, and merge the rows. | Not built. Windows, rankings and the cursor of complete rows would each need a merge. |
| Cut each series into parts, by the rounds of its values. | Chosen. Tokens already left rounds of a series out, so reading and `expected` needed only the same for each group. |

For each series and value there is a set of rounds. A filter takes the union of the wanted values. Where that meets an unwanted value, or two values of a grouping overlap, the
query is refused for those rounds. That one rule replaces all five exceptions. It also answers what was refused: a filter that names both tenants of a shared floor.

A series with one value costs what it did. A table that lies on one side of a change is read as usual, and series with the same rounds left out are read together.
I did not time any of this.

## Decisions at the edges

- **A first value holds for the past,** so that a campus can be tagged late. A vacancy after a value does not. A mistyped value therefore stays in its rounds.
- **A token** never gains rounds by a first value. For its other tags I first meant to follow no first value either. Then `--hours` would have silently used another zone for a tenant's
  earlier rounds, and `--tag wing=east` dropped them. So it follows a first value that was given while the series was its own, and no other, which might name the next tenant.
- **A misspelt `time_zone`** is passed over once it is corrected. No query could use it, and otherwise one mistake would refuse local hours for good.
- **An id that stands in** goes by the labels of its place. My first thought was those of the id in service. Then each move under a lagging gateway would have refused queries by building for good.
- **Streams of complete rows** know a group by its first series, which two groups can now share. They then go on together. A group waits for no series that has left it, but never runs ahead
  of all its series, or a floor that came back would have lost its rows.

## What is left

A tag in `group_by` names the series. Until a gateway has followed a change of it, the owner's rows keep the former group, as the gateway has acknowledged them. Tokens are refused those rounds.
Refusing them to the owner too would break the page across every move.

An edit that changes a series' tag and adds a sensor to it mixes one round, since the added sensor starts at once. Queries by that tag across that round are refused.

**Tests.** `tests/results/tags_by_round_test.cpp` and `test_a_change_of_hands_leaves_the_owners_reports_as_they_were`.
