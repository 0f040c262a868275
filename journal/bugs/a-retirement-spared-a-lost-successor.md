# A retirement spared a lost successor, and did not say so

- **Found by** a model, from a stall in seed 25 of `bench/machine_loss`. That seed did not stall again, so it is not proved that this was its cause.
- **Showed as** new hosts that stood by for a gateway that did not answer, after `grove retire --segment` had succeeded. A second one ended that.
- **Cause.** A restore waited for the segment's former gateway, whose spool was gone. The later one reported, and was then lost too. A retirement goes to those that a restore waits for, and to them alone.
- **That stays.** A successor that is lost and one that is briefly away look the same, and the status had asked only to give up its predecessor. To retire both could give up acknowledged readings unasked.
- **Fix.** The command says that it has left a gateway alone, and to run it again if that is lost too. The bench's operator does so.
- **Test.** `test_a_retirement_says_that_it_spares_a_later_gateway`, which failed before.
