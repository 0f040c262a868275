# After a restart, a topic that is retained only at times had a new value refused

**Found by** a model that tested the connectors.

**How it showed.** If a topic's last message before a restart was unretained, its next retained one without a timestamp was `refused:duplicate`, whatever its value.

**Cause.** At Mosquitto only retained messages' digests were stored. So the gateway could not tell the message from a bridge's copy of the last one.

**Fix.** Once a topic has had a retained message, all its messages' digests are stored.

**Cost.** About 20 bytes of journal for each change of such a topic.

**Left.** A topic's very first retained message is still doubted if it is also its first since a restart. To store every topic's digests would [double the spool's traffic](../success-needs-proof.md).

**Test.** `Subscriber.ATopicThatIsRetainedOnlyAtTimesHasItsLastMessageKnownAfterARestart`.
