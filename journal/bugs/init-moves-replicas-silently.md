# `grove init` did not say that it had moved replicas

**Found by** a model that tested [that change](lost-addresses-block-restore.md).

**How it showed.** A port was corrected before the first install. `grove init` printed the usual message, and the site never started.

**Cause.** Moved replicas get no founder's mark, and the command said the same as for a new deployment.

**Fix.** The directory cannot tell whether the deployment has run, so [the operator says it](new-source-follows-second-founding.md), with `--new`.
That works at any address.

**Test.** `test_an_address_is_corrected_before_the_first_start`
