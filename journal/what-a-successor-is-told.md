# Untimed retries, and what a successor is told

## The problem

A reading without a timestamp counts in the round of its arrival, so a retry counts again unless the gateway knows it for one. Three ways were open:

| way | how it showed |
| --- | --- |
| The retry goes to another journal, as after a handover with no second host. | A test that was expected to fail. |
| A writer times out and hangs up. The answer then draws a reset at once, which passed for a proxy's habit. | A model's random fault runs: 5 double counts in 2 runs, with a timeout of 3 s. |
| A try that its writer has given up gets its turn after the retry was answered, as when a host thaws. | The same model, by reading. |

A successor also did not know its predecessor's MQTT client id, so that queue was left without a word.

## Options for a handover

| option | against it |
| --- | --- |
| The leaving gateway serves until no retry can come. | Each handover after a lost answer takes 5 minutes. |
| It ends those sensors' seats 5 minutes ahead. | Their timed readings are refused too. |
| A successor doubts each sensor's first untimed reading. | Every handover loses readings, and a retry that comes second still counts. |
| The report that ends a seat has the digests, and the collector hands them on with the next offer. | The ledger keeps something of an input. Chosen, and the only one built. |

A sensor has at most four digests in a report. With more, all its untimed readings are in doubt for 5 minutes. The client id goes the same way.
A successor takes it on only if it has the very same sensors: the two halves of a split would otherwise take one session from each other.

## Options for an old try

| option | against it |
| --- | --- |
| Drop a request whose writer has hung up. | Some writers close their half of the connection and then read. And a host that forwards may learn of it too late. |
| Remember all answered readings for 5 minutes. | That grows with the rate. |
| Refuse an untimed reading that a later one of its sensor has overtaken. | It needs true times of arrival. Chosen: one time for each sensor. |

The kernel gives the time at which a socket last got data, which holds through a freeze. A host that forwards passes that on, and the primary
converts it by the quickest message of that connection.

## The end of a broker's queue

[The estimate](what-is-not-understood.md#rabbitmqs-backlog-at-a-move) was chosen because a marker needs a right to publish. Now the marker goes first, and
the estimate stays for a broker that refuses it, hangs up twice, or swallows it.

## What stays undecidable

| taken for true | the other history with the same bytes | why |
| --- | --- | --- |
| After a retirement, an untimed write is new. | It is the retry of one that the lost gateway delivered. | The digests went with its last copy. |
| An untimed message from around a move may have counted at the other gateway, and is refused. | That gateway refused it too. | Two sessions share no place in a broker's stream, and may be at two brokers. |
| A left-out broker's untimed backlog may be a copy, and is refused. | The brokers are not bridged. | A bridged message looks like any other. |
| A sender's record has every row that is on its way. | A run from another directory has sent more. | Relays merge rows, and the collector has not seen these. With no record at all, an overflow is `unknown:expired`. |
