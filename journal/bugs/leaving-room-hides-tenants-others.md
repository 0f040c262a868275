# A room that left hid its tenant's other rooms

**Found by** models that tested the fixes of edits, and by `bench/machine_loss`.

**How it showed.** While the room's gateway was away, the token read nothing of that series, and `grove token add` said that no sensor had the tags. Afterwards the tenant's final totals
lacked its other rooms in those rounds, with only a hint, and with an `expected` that was as short. So did the last round before a change of hands that also added a sensor.

**Cause.** The room's former id stands in until its gateway follows, and an added id stands in for the round of the edit. Such rounds of the series were hidden, and reads left them out.

**Fix.** Hidden rounds that have no end yet stop at `unsettled_end`, so the series is still the tenant's, and is not complete. Where the tenant had a sensor in a hidden round,
`Selection::require_whole` refuses any page, stream or remote read that has this round complete. That goes for a stranger in the series too. The rounds are now found by the sensors
that the series had then, so a series that left whole and came back refuses nothing.

**Why the figures cannot be given.** Relays add up a series before the collector sees it. A sum of 48 from two rooms is the same for 16 and 32 as for 32 and 16, and any part of it tells of the other tenant.

| also weighed | verdict |
| --- | --- |
| Start an added sensor only with the edit. | It would change how stored logs replay, or give `lost_round` a second meaning. It is the better fix for that case, with the next format. |
| Let `grove apply` make two versions of such an edit. | Not built: a crash between them leaves half an edit, and the API bypasses it. |
| Refuse provisional rounds too. | Every edit would end the tenant's streams, even if the gateway follows within the round. |

**Cost.** A query across such rounds is refused for good, and so is the tenant's page while its range has them. The tenant reads the rounds on either side.

**The audit was wrong too.** It expected a former tenant to read the rows that a lagging gateway had put in its series, which hold the next tenant's readings. It now goes by the edits' dates, and fails if such a row is shown.

**Test.** `test_leaving_rooms.py`, `test_a_tenants_figures_stay_through_a_stranger_and_a_new_metric`, `View.RoundsThatMayBeShownAgainAreNotComplete`
