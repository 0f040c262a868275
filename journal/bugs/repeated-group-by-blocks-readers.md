# A repeated tag blocked all readers

**Found by** a model that tested tokens and guards.

**How it showed.** Two queries that named one tag 10,000 times kept the status waiting for 40 s.

**Cause.** Each mention cost a pass over all series, or over all tags.

**Fix.** A name counts once, and the campus's tag names are gathered once for a query. **Cost:** none.

**Test.** `Filter.GroupsByEachTagOnce`
