# A gateway's hosts stayed in two journals

- **Found by** the gateway simulator, in 28 of the seeds from 200001 to 300000, and traced by a model.
- **Showed as** a gateway with one copy for good, or a host that waited for a spare after a restart and so held up a restore or a merger.
- **Causes.** The collector looks for a host's journal only in segments whose keys it has shown. The primary of an empty journal asked through the same one for ever.
  And an answer that a host missed, since it had turned to another segment, left it listed as a spare of a journal that it never joined.
- **Fix.** Such a primary turns to its next segment every 2 s. A report from a host of one journal strikes it off as a spare of the others in that journal's segments.
- **Also.** A leaving primary that had asked for a second member exited after 2 s without an answer, and that member then waited for it for good (seed 245115). It now waits for up to a minute if it has any other host.
- **Test.** `PairingTest`, `JournalsTest.AHostThatHasMissedAnAnswerIsNotAwaitedAsASpare`. Those seeds passed with these changes alone, at bf92bdee.
