# Doubted Sparkplug data kept an older value held

**Found by** seeds 738799 and 1002603 of `grove-sim-gateway`. It was not tried on real processes.

**How it showed.** A gateway took over a session without its notes, and lost the connection before the broker had read its subscription. After the reconnection it refused
fresh Sparkplug data as possible copies. The value before that data stayed held in the data's own rounds.

**Causes.**

1. The survey that clears another client's backlog held only for its connection, and no second one was made. So all that came under the old subscription was doubted.
2. A message that was passed over ended its node's holds as it arrived, though it said when it was sent.

**Fix.** A finished survey clears the session. A message that is passed over ends the holds at its own time, as data without a birth does.

**Tests.** `ASurveyOfAnotherClientsBacklogOutlastsItsConnection`, `AMessageInDoubtEndsTheValuesBeforeItWhenItWasSent`, and both seeds.
