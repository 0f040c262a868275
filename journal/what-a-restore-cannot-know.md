# What a restore cannot know

**Problem.** Five ways to lose a reading stayed on the list of known issues. Each needs `grove restore` or `grove retire`. For each there are two histories that give every
running part the same bytes, where one demands that Grove go on and the other that it wait. So they are [assumptions](../docs/guarantees.md#assumptions), and are not fixed.

| case | Grove must go on if | and must wait if |
| --- | --- | --- |
| Nobody speaks for a segment, and neither the backup nor the campus has a gateway there. | It never had one. | One was started after the backup, and is away. |
| The backup's gateway reports, and no other does. | It is still the gateway. | It was retired unheard, and its successor is away. |
| An only member and the restored keeper agree on a roster. | It has always been alone. | A partner joined after the backup and is away, and this disk has gone back to before that. Seeds 115167, 169711 and 175772. |
| Two members find each other, and not the collector. | The uplink is out. | They were retired as lost. |
| A backup is restored on empty machines. | No other was restored before. | An older one was, and new gateways have filled rounds that are final in this one. |

| option | verdict |
| --- | --- |
| After a restore, wait for every segment until a person retires it. | Closes the first case only. Each campus with an idle segment or a plain sender would stall at a restore, which those of 0.7.0 do not. Naming the gateways in the campus gives that wait, and `grove import` names them. |
| Keep retirements in the deployment's directory. | Narrows the second case. But `grove retire` also runs from bundles and through the API. |
| Let no restarted only member acknowledge during the roll call. | Narrows the third case to partners that are away for over 30 s. It would stop intake at every site with one machine that restarts then. |

None was built. A restarted only member does wait 6 s for hosts that nobody lists, which covers a partner that is running.
