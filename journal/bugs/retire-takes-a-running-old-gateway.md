# `grove retire` took a running gateway of an earlier release

**Found by** a model, as a tester.

**How it showed.** The status called a gateway of 0.8.0 absent, and it was retired without `--force`. It went on answering 204, and those readings ended in `undelivered.csv`.

**Cause.** Relays and the API refused its protocol, and nobody noted that it had called.

**Fix.** With no answer from a relay, 0.8.0 calls the API several times a second, and its report begins with its journal. The leader takes that as a sign of life, and
the status names it. Followers answer 503, so that it goes on to the leader. This also works where the site's relay is still old. 0.7.0 calls no API,
but its lease has no seats, so it always needs `--force`.

**Left.** A gateway of 0.8.0 that cannot reach the API is like any that is cut off.

**Test.** `test_just_upgraded.py`
