# Readers used up the descriptors

**Found by** a model that tested limits and permissions.

**How it showed.** Under a low limit on open files, keep-alive clients ended replicas, whose retention could not list a folder.

**Cause.** Listeners accepted until no descriptor was left.

**Fix.** HTTP leaves the highest 64 descriptors free, and links between nodes the highest 32. Connections that a process dials are not counted.

**Cost.** That many fewer connections under a low limit.

**Test.** `test_resource_guards.py`.
