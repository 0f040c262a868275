# A Modbus answer was dated after a pause

**Found by** a model that tested the connectors.

**How it showed.** A value that was read in round 50 counted in round 69, after a freeze in the last request of its poll.

**Cause.** All answers of a poll got the time of the last, and outlasted an interruption.

**Fix.** A value has the time of its own answer, and an interrupted poll begins again.

**Cost.** None.

**Test.** `ModbusTimes.AnAnswerFromBeforeAPauseIsNotDatedAfterIt`.

**The first fix broke devices that hang up after each answer.** It began a poll again after any interruption, so one of several requests never ended. A model found that. Only a stall of the gateway begins a poll again now.
