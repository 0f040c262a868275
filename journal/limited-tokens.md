# Tokens limited by tags

**Problem.** One token read everything, so an owner could give tenants nothing.

| where tokens live | verdict |
| --- | --- |
| Signed, like gateways' tokens | Not built. Revoking needs a list anyway. |
| In the campus | Not built. Each change would be an edit with a new plan, and the campus goes to every source. |
| In the log, as digests | Chosen. Adding or revoking took 24 to 37 ms with one replica. |

Each request passes a read barrier and looks its token up on the event loop. With 2,000 series, of which 200 are the token's,
`/v1/latest` took 2 to 6 ms against 2 to 9 ms with a plain filter, and 90 daily windows 32 ms against 26 to 31.

## What leaks

Adding the tags to the query's filter is not enough. Hints and errors list the campus's metrics and tag values. A round has rows if *any*
series has a reading, and `last` ends at anybody's newest one, so both tell when others report. So the selection takes the limit, and
the view's search for occupied rounds keeps to the token's series. A stream's id can name earlier rounds than its query, and is checked too.

The test asks 54 questions of a shared campus and of one with the tenant alone, and demands the same answers.

A stream of complete rows had series' ids in its event ids, and refused an id with more series than the campus, so bisection found their number.
Its ids now number only the token's series. Those ranks shift if a floor changes hands, so a check of the series' names follows, and a stale id is refused.
A check of their ids could be searched. Encrypting the id would have needed a key that all replicas share and that outlasts rotations.

What remains: how far rounds have come and are final.

## Restores

A restore can lose a revocation. Ending all tokens would cost an owner thousands of new ones, so they are suspended until
`grove token resume`. The first version suspended them at the new history's first entry. That was wrong: an idle campus writes none,
and the test found a revoked token working. The replica's term now decides.
