# A binding sender missed an edit

**Found by** a model that tested files and clients.

**How it showed.** Moved and removed sensors went on counting in their old groups, for as long as the sender ran.

**Cause.** The old ids count until the holder says goodbye, and only a gateway listened for edits.

**Fix.** The answer to a binding source's regular enquiry says that its ids are outdated. `first_open_round()` then closes, so
that the program acknowledges no more. The first live round that is 5 s later is refused as `retired`, and the segment says
goodbye.

**Wrong guesses.** A draft refused every round past those 5 s. A restart would then have lost stored rounds that lie ahead of the
clock. So only a round that the clock has reached ends the lease, and a program that is always ahead of the clock must close by
itself.

**Not done.** Following the edit inside the feed. A restart could not know the new lease's token, and steps that the program holds
would change their meaning.

**Cost.** The program must make a new feed, as an ordinary one must. One that reads `first_open_round()` only once can acknowledge
a reading that is then refused. Until the goodbye, readings count in their old groups.

**Test.** `test_a_running_binding_sender_is_told_to_stop`, `test_stored_rounds_ahead_of_the_clock_outlast_an_edit`
