# Two labs took the same port

**Found by** a run of CI beside other tests.

**How it showed.** `grove up` failed with "Address already in use".

**Cause.** Probably the gap between the probe of a port and its node's listening, in which another lab finds it free too. The other holder of the port was not identified.

**Fix.** `grove up` reserves its ports by abstract sockets until its nodes are ready. Other programs do not see those.

**Test.** `Ports.LabsThatStartTogetherGetDifferentOnes`
