# A gateway that had been recalled served without its brokers

- **Found by** seed 6972 of `grove-sim-gateway`. It was not shown on real processes.
- **Showed as** a gateway that yielded after a restore, served again later, and never dialled its broker.
- **Cause.** A recall changed the phase without ending the term. The inputs stopped, and are started only for a new term.
- **Fix.** Every change of phase goes through one function.
- **Test.** `Ownership.ARecallEndsTheTermOfTheInputs`, which failed before.
