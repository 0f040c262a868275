# A standby that was stopped just after a handover closed the open rounds

- **Found by** a model that saw it once, and reproduced by another: it took a SIGTERM within about half a second of the predecessor's exit.
- **Showed as** timely readings refused as `late` after the standby's restart. Held values end with those rounds.
- **Cause.** A standby that stops withdraws its requests. It had not yet heard that the leases were left to it, and a bequest that nobody awaits is sealed.
- **Fix.** It first asks once more. If the sensors are free it takes them, and stops with its leases like any gateway.
- **Cost.** A standby that reaches no collector takes 5 s longer to stop. Rounds wait for one that has taken over.
- **Later.** If the takeover needs over 5 s, it [stays in line](standby-leaves-within-a-handover.md).
- **Test.** `test_stopped_standby.py`, which failed before.
