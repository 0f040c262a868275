# Serving in another session left stale notes, queues and holds

**Found by** a model that tested the connectors, with a new address of the broker, a client id that was changed and changed back, and two gateways that were merged and split.

**How it showed.** Untimed readings counted twice on the way back. A held Sparkplug value stayed in final rounds though it had changed. A queue was abandoned with no word.

**Cause.** Notes are filed by address and client id. Nothing marked them when the sensors were served in another session, and that session began with no nodes and no kept id.

**Fix.**

| when | what happens |
| --- | --- |
| A session stores its first reading. | The spool's sessions that are not in use lose their receipts, and their backlogs become possible copies. |
| A session is new to the spool. | It gets the kept id, the wills' topics and the Sparkplug nodes of those that are gone. Their births describe no data. |
| The broker has no such session yet. | The holds that came in the former one end. |
| A grant comes from a gateway that goes on in its own sessions. | The backlog of that segment is of possible copies. |
| A gateway adds another's segments to its own. | It keeps its nodes, gets the other's, ends the other's holds and reports the other's queue. |

**Cost.** After a visit to a spare broker, the untimed backlog of the first is refused, since the two could be one.

For the other's queue in a merger, see `merger-strands-a-queue.md`.

**Test.** `tests/e2e/test_mqtt_other_sessions.py`
