# An import under a short retention used up the files

**Found by** a model, as a tester.

**How it showed.** 16 imported days left over 1,000 open blocks, and the replicas answered nothing.

**Cause.** Each tail was cut into 16 to 32 partitions and ever shorter ones towards its end, which never merge.

**Fix.** Partitions grow with all that the import has passed, and may end after the present.

**Cost.** Space comes back in larger steps. Each block still takes a descriptor.

**Test.** `Store.AnImportOfManyTailsTakesFewFilesForEach`
