# What was kept of the work after 0.4.0

That work was refused by CI, and mixed fixes with features and speed work. Only its fixes, their tests and its manual are here.

| kept | left out |
| --- | --- |
| [Histories and the roll call](restores.md), [one estate and parking](one-estate.md), moves within a gateway | A new leader's takeover, quicker repair, and the bounds on circles that only those needed |
| Doubted leaps and dated history, the sealer's clocks | The changes to flow control and the leader's limit on waves. So a gateway still takes an outage for full links. |
| MQTT receipts, retained copies, wills by name, Sparkplug births, Modbus padding | Faster codecs, strips, line parsing and followers; the heap trimmer, thread priorities, more load workers |
| The plan with a cycle, and the fuzzer's abort on an impossible round in a checkpoint | Metrics by building, and all figures measured on that code |

**Formats.** That work changed format 3 in place, on the belief that it was unreleased. 0.4.0 was released with the earlier meaning, so the
log, the checkpoint, the spool and the wire are now version 4. Claims of format 3 replay by their own rules, in `leases_format_3.cpp`, which
also serves gateways of 0.4.0 during an upgrade.

Older journal entries may describe what was left out.
