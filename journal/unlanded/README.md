# Fixes that are not in the product

Delete each once it has landed or been given up.

`second-founding.patch` has relays that have run on [ignore a second founding](../bugs/replaced-machines-found-new-history.md). Its end-to-end tests pass.
Its longer Survey made a false-alarm seed fail, so it also checks for a resend at each repeated probe, which mends that seed. With it, `wire` and
`sim_locality` fail. The first is probably the earlier third probe, which may no longer be needed. The second is not traced. Its pages read as if it had landed.
