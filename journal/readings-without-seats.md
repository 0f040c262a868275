# A broker's readings for sensors without seats

## The problem

A broker drops a message that the gateway refuses. The gateway refused timed readings in two states that pass by themselves:

- `held`, by an answer up to a second old. In a merger's test, 10 of 12 runs on an idle machine lost the queue's readings, since the other gateway had just left.
  At a load average of 200 none of 5 did.
- `overloaded`, after 10 s without a seat: with a segment cut off at the start, or while a restore waits.

## Options

| option | against it |
| --- | --- |
| Ask the collector again, and let the burst wait for the answer. | Each burst with another gateway's sensor costs a round trip. In an outage the whole session stops, and all other sensors' untimed readings lose their rounds. |
| Stay off the broker until every segment has seats, as 0.7.0 did. | One dead relay stops all segments, and Mosquitto by default drops all past 1,000 messages. |
| Hold back the PUBACKs of those messages. | PUBACKs go in order, so it is the first option again. |
| Keep the readings in the journal, and answer 0x80. | A second place for readings, of about 250 lines. Chosen. |

Only the last was built. A reading waits with the ends of holds that follow it, and is judged in the very change that adopts its seat, so no newer one can pass it.
It is `held` only at the second such answer after it, whose question was asked later than it came. Past 250,000 the session stops reading.

## What failed

My first version filed a reading of just before an edit under the sensor's new id, and kept its old scale. The gateway simulator showed a doubled value in 3 of 1,000 seeds.
