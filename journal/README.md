# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry describes the code at the time when it was written.
The [manual](../README.md#manual) describes today's. Entries whose design has since been replaced are marked, and kept for their measurements.

[bugs/](bugs) has a short entry for each bug that was found, with its cause and its test. [figures/](figures) has the raw results behind the charts.

## Where to begin

- [Where the time goes](where-the-time-goes.md)
- [Three ways in which merging fails](three-failures.md)
- [One tree or several](one-tree-or-several.md)
- [A ledger that takes partials in any order](order-free-ledger.md)
- [The gateway's journal on two machines](journal-on-two-machines.md)
- [Results in blocks by series](blocks.md)

## The flow model and the trees

- [Computing the bound](flow-bound.md)
- [Packing trees](tree-packing.md)
- [One spanning tree for a round, or trees for each class of series](spanning-or-class-trees.md)
- [Campuses of other shapes](campus-shapes.md)
- [How long to hold a round](hold-policies.md)
- [Window and block sizes](windows-and-blocks.md). **Partly replaced** by [convoys.md](convoys.md).
- [Convoys: frames, blocks and the allowance, sized together](convoys.md)
- [Fewer wake-ups for a frame, and a cheaper store](gathering-and-splicing.md)
- [One flow control, on what relays measure](measured-load.md)
- [A link that is slower than stated](slow-links.md)

## Coding and the data path

- [From text to steps, and from sums to statistics](exact-numbers.md)
- [Encoding sensor sets and sums](encodings.md)
- [Coding readings on a segment](reading-coding.md)
- [Coding records](record-coding.md). **Partly replaced** by [records-in-lanes.md](records-in-lanes.md).
- [Coding records in vector lanes](records-in-lanes.md)
- [Minimum and maximum](extremes.md)
- [Waves: late readings that merge](waves.md)
- [Seals that ride with their rows](seals-that-ride.md)
- [Skipping a long gap in the rounds](long-gaps.md)
- [The event loop: plain epoll](event-loop.md)
- [Congestion control: the kernel's default](congestion-control.md)
- [Handshakes: small, and fair in a crowd](handshakes.md)
- [The processor time of 500 relays at 40 rounds/s](relay-cpu.md)
- [Why memory was not level](level-memory.md)
- [What the fixes cost in speed](cost-of-the-fixes.md)
- [The leader decodes a record once, on several threads](one-decoding-for-the-log.md)

## Repairs, failures and elections

- [One repair for everything: the epoch](epochs.md). **Partly replaced** by [local-repair.md](local-repair.md).
- [Local repair in place of the global epoch](local-repair.md)
- [Surveying only where a fault is](local-surveys.md)
- [What a repair costs in waits](repair-waits.md)
- [A refused partial no longer resets the campus](refusals.md)
- [False failures on busy machines](false-failures.md)
- [Repairs and resets with no fault](patience-at-scale.md)
- [A new leader carries on](elections.md)
- [Of two candidates whose pre-votes cross, one yields](split-votes.md)
- [A node remembers where a name led, and tries every address](names-and-their-addresses.md)
- [Slow is a kind of failed](slow-parts.md)

## The ledger, leases and time

- [One frontier for each sensor, and acks that retrace the path](in-order-ledger.md). **Replaced** by [order-free-ledger.md](order-free-ledger.md).
- [Absence](absence.md)
- [Binding leases, seals and wrong clocks](binding-leases.md). **Partly replaced** by [switching-the-gateway.md](switching-the-gateway.md).
- [Who may close a round](closing-rounds.md)
- [History, far rounds and the present](history-and-the-present.md)
- [No sender is the present](no-sender-is-the-present.md)
- [Bringing a sensor back from a round far ahead](bringing-back.md)
- [Starts under a wrong clock](starts-under-a-wrong-clock.md)
- [A stall is told from lateness by the seal itself](stalled-finality.md)
- [Refusals that outlast a power cut](refusals-and-power-cuts.md)
- [The repeats of a lease that has ended](repeats-of-ended-leases.md)

## Replicas and their log

- [How much of replication to leave to libraft](replication.md)
- [The log's files](log-storage.md)
- [Four replicas, and what an empty disk may say](four-replicas.md). **Partly replaced** by [membership.md](membership.md).
- [Founding a log once](founding-once.md)
- [A first folder copied over a replica](two-histories.md)
- [Five replicas, and changing their number](membership.md)

## A million sensors

- [From 500 to 20,000 relays](scale.md)
- [The leader at a million sensors, and at ten million](one-leader-or-zones.md)
- [The portfolio's loads in `grove bench`](portfolio-loads.md)
- [What the portfolio waited for](portfolio-waits.md)
- [A benchmark that tells the truth about a portfolio](a-benchmark-that-tells-the-truth.md)
- [The loop pays by leases and runs, not by sensors](walks-on-the-loop.md)
- [Adding a building to a million sensors](applying-at-scale.md)
- [A gateway knows only its site](site-slices.md)
- [A site that is away for a week](a-week-away.md)
- [A gateway that is cut off keeps its connection to the API](cut-off-gateways-keep-a-connection.md)
- [The longest turns of the leader's loop](long-turns.md)
- [Shorter turns cost the rate, so they were taken back](turn-budget.md)
- [Half an hour at full size, and what one leader can serve](half-an-hour-at-full-size.md)

## Storing results

- [Where results are kept](results-store.md). **Replaced** by [blocks.md](blocks.md).
- [Results while rounds stay open](provisional-results.md). **Replaced** by [blocks.md](blocks.md).
- [Rounds that late readings scatter are added up once, in sheets](scattered-rounds.md). **Replaced** by [blocks.md](blocks.md).
- [Waves are added up once, into folds](folds.md). **Replaced** by [blocks.md](blocks.md).
- [Long reads decode ahead, and store nothing more](long-reads.md). **Replaced** by [reading-blocks.md](reading-blocks.md).
- [Replicas keep their past in blocks](switch-to-blocks.md)
- [The tail keeps packed runs](packed-tail.md)
- [Coding chunks less often, more cheaply and on several threads](coding-chunks.md)
- [What `grove plan` says of the disk](disk-estimate.md)

## Queries, tenants and the page

- [Reading results from blocks](reading-blocks.md)
- [Queries beside DuckDB and VictoriaMetrics](queries-beside-peers.md). **Partly replaced** by [reading-at-full-size.md](reading-at-full-size.md).
- [Queries that are whole and exact, and alerts that are true](queries-that-are-whole.md)
- [Readers take turns on half of the processors](readers-take-turns.md)
- [The HTTP server](http-server.md)
- [Prometheus's remote read](remote-read.md)
- [Bands and occupied hours](bands.md)
- [Tokens limited by tags](limited-tokens.md)
- [Tags through time](tags-through-time.md). **Partly replaced** by [queries-by-each-rounds-tags.md](queries-by-each-rounds-tags.md).
- [Every query goes by the tags of each round](queries-by-each-rounds-tags.md)
- [Rounds of unknown owners](rounds-of-unknown-owners.md)
- [The page polls, and its map is a disc](web-page.md)
- [Leads on the store, the replicas, queries, tokens and guards](leads-on-results.md)
- [Reading at full size](reading-at-full-size.md)
- [Prometheus's query API](query-api.md)
- [Totals, peaks and increases](meters.md)
- [The page with thousands of groups, and its last known faults](the-pages-last-faults.md)

## The gateway and its hosts

- [When the gateway acknowledges](gateway-acknowledgments.md)
- [When the gateway sends and seals a round](gateway-sealing.md)
- [One owner for a gateway](one-owner.md). **Partly replaced** by [switching-the-gateway.md](switching-the-gateway.md).
- [One estate, and no refusals in a handover](one-estate.md). **Replaced** by [journal-on-two-machines.md](journal-on-two-machines.md).
- [Switching the gateway to seats and a journal](switching-the-gateway.md)
- [A gateway's hosts: keys, the default second machine, and HTTP at either](gateway-hosts.md)
- [No host gets a segment's readings without its key](keys-among-hosts.md)
- [Reserves and last copies](reserves-and-last-copies.md)
- [Success needs proof](success-needs-proof.md)
- [Proving a retry](proving-retries.md). **Partly replaced** by [untimed-retries.md](untimed-retries.md).
- [Untimed retries take the safe side](untimed-retries.md)
- [Untimed retries, and what a successor is told](what-a-successor-is-told.md)
- [Rounds stay open for writers that back off](writers-that-back-off.md)
- [Line protocol at speed](line-protocol-speed.md)
- [Small posts, and the loggers' way through the spool](small-posts.md)
- [Forwarded posts, and the limit for small ones](forwarded-and-small-posts.md)
- [The clients on inputs that nobody had tuned to](clients-on-other-shapes.md)
- [A site goes on by itself: a host that stops, and a takeover with a backlog](a-site-goes-on-by-itself.md)

## Held values

- [Holding values](held-values.md)
- [Held values are written once](held-values-written-once.md)
- [The first held value keeps its round](first-value-keeps-its-round.md)
- [Defaults that changed sums](defaults-that-change-sums.md)

## Brokers and devices

- [Taking each MQTT message once](mqtt-subscriber.md)
- [Copies and doubts: what the bytes can decide](copies-and-doubts.md)
- [Brokers' queues without bequests](queues-without-bequests.md)
- [Between two gateways' sessions](between-two-gateways-sessions.md)
- [The end of a broker's queue is never estimated](no-estimate-of-a-queue.md)
- [A broker's readings for sensors without seats](readings-without-seats.md)
- [Modbus and Sparkplug as inputs of the gateway](modbus-and-sparkplug.md)
- [Sparkplug data is read only by its own birth](only-by-its-own-birth.md)
- [Modbus: one request out for each address](modbus-one-request.md)
- [Reading BACnet/IP](bacnet.md)

## Payloads, files and clients

- [Reading what devices say](payloads.md)
- [Declared inputs, and one frozen vocabulary](declared-inputs.md)
- [One rule for units, and how far a status reaches](one-rule-for-units.md)
- [Names and units in doubt](names-in-doubt.md)
- [What is not understood, and what cannot be](what-is-not-understood.md)
- [Reading exports without misreading them](reading-exports.md)
- [Sending files and streams](send.md)
- [The Python client: what the pages lacked, and where its time goes](python-client.md). **Replaced** by [one-source.md](one-source.md).
- [One source for both clients, and where their time goes](one-source.md)
- [The clients on inputs that nobody tuned to](clients-on-other-inputs.md)

## Edits of the campus

- [An edit has its own time](an-edit-has-its-own-time.md)
- [Reading a value by its own round](readings-by-their-own-round.md)
- [Messages that await an edit](messages-that-await-an-edit.md)
- [Names last as long as their seats](names-last-as-long-as-seats.md)

## Restores and upgrades

- [Restores begin a new history](restores.md). **Partly replaced** by [one-gate-for-a-restore.md](one-gate-for-a-restore.md).
- [One gate for a restore](one-gate-for-a-restore.md)
- [A restore undoes a retirement](undone-retirements.md)
- [What a journal keeps for a restore, and what a restore does without it](keeping-for-a-restore.md)
- [Upgrading](upgrade.md)
- [Converting once](converter.md)
- [Converting format 8](converting-format-8.md)
- [The last frozen ledger](the-last-frozen-ledger.md)
- [Proving which release made an edit](proving-who-made-an-edit.md)

## Deploying and watching

- [Rolling out to real machines](rollout.md)
- [Commands that cannot lose data unawares](safe-commands.md)
- [Guards and warnings for the operator](what-the-operator-is-told.md)
- [Health by the clock and by measurement](honest-health.md)
- [Whom the status blames](whom-the-status-blames.md)
- [Samples of each sensor](sensor-samples.md)

## Tests, simulators and audits

- [Checking every result without becoming the bottleneck](checker.md)
- [Kernel links: two namespaces, not one for each node](kernel-links.md)
- [Starting a lab: replicas last, and addresses from the directory's path](lab-start.md)
- [Auditing the core](auditing-the-core.md)
- [The final audit](final-audit.md)
- [The promises, and a record that checks them](release-proof.md)
- [A record of what clients are told while machines are lost](lost-machines.md)
- [Simulating the whole gateway](simulating-the-gateway.md)
- [Judging the gateway by a contract](gateway-contract.md)
- [A wider gateway simulator](wider-gateway-simulator.md)
- [What the gateway simulator's failing seeds were](gateway-seeds.md)
- [Gateway seeds 200001 to 300000](gateway-seeds-that-fail.md)
- [Making the simulator's operator real, and retiring by journal](a-real-operator.md). **Partly replaced** by [the-simulators-operator.md](the-simulators-operator.md).
- [The simulator's operator runs the real commands](the-simulators-operator.md)
- [Fault tests that changed with the gateway and the store](loosened-tests.md)
- [Tests that fail by chance](tests-that-fail-by-chance.md)
- [Running the manual's steps as printed](running-the-manual.md)
- [Tests by subject, and the cost of building](tests-by-subject.md)
- [How each recorded fault of 0.4.0 ended](known-bug-rows.md)
- [What was kept of the work after 0.4.0](what-was-kept.md)
- [An independent check of 0.10](independent-check-of-0.10.md)
- [The shared fault scripts, the upgrades and a fresh clone, on 0.10](shared-faults-on-0.10.md)

## Figures of releases

- [The figures of 0.3.0, run by run](release-figures.md)
- [The figures of 0.8.0](figures-of-0.8.0.md)
- [The figures of 0.10.0, run by run](figures-of-0.10.md)
- [Release 0.3.0 on real machines](real-machines.md)
- [A million sensors on real machines](a-million-on-real-machines.md)
- [Redis Streams as the peer](redis-peer.md)
