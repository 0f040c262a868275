# `grove init` did not say that it had moved replicas

**Found by** a model that tested [that change](lost-addresses-block-restore.md).

**How it showed.** A port was corrected before the first install. `grove init` printed the usual message, and the site never started.

**Cause.** Moved replicas get no founder's mark, and the command said the same as for a new deployment.

**Fix.** It says so, and `grove init --new` gives the marks back. That is refused once the directory [has seen the collector](new-source-follows-second-founding.md).
It cannot be the default, since a bundle that is installed by hand leaves no trace in the directory, and a second log loses readings.

**Test.** `test_an_address_is_corrected_before_the_first_start`
