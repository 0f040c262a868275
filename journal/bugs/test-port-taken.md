# A test's port was taken before its server listened

**Found** in a run of all end-to-end tests on a busy machine: a replica exited with "Address already in use".

**Cause.** Tests asked the kernel for a port and let it go again. The kernel gives the same ports to outgoing connections. The test was wrong, and not Grove.

**Fix.** Ports come from above the kernel's range, and test processes reserve them among each other. No check, limit or load has changed.
