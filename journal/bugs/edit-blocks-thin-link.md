# An edit or a handover takes a thin link for itself (open)

**Found by** a model that tested the core.

**How it showed.** Four segments of 1,000 sparse sensors had 260 s of open rounds behind 1 Mbit/s. Adding a sensor to each took 36 s, and another gateway's
verdicts waited 18 s. A handover behind 0.25 Mbit/s took 179 s. Nothing was lost.

**Cause.** A goodbye carries up to 512 KiB of filled cells whatever the link, and goodbyes and grants go ahead of data. While the grant is on its way, the
gateway's witness does not find the former lease, so its senders hear 503 too.

**Fix.** None. Two were considered from the code, and neither was built:

- Fewer cells on a thin link. The successor would then refuse timely readings as late, which is worse than a wait.
- No cells for an heir, which has them on its disk. It needs them after all if a restore or a second edit comes before its grant, and it has acknowledged readings by then.

Goodbyes that share the link with data would mend the bystanders' wait. That changes every relay's scheduling.

**Test.** `test_an_added_sensor_delays_no_other_gateway`, expected to fail. It passes with one second of readings in place of 50.
