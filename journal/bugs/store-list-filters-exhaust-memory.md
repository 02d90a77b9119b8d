# Filters that named many store lists took gigabytes

**Found by** an independent tester (a model).

**Symptom.** Twelve batches of 130 kB, each with 16 queries for the union of 200 lists, took a node with a 512 MiB limit to 1,750 MiB and used over 60 s of CPU.

**Cause.** Each query concatenated and sorted the ids of all its lists, outside the budget and the permits, and its filter kept that array.

**Fix.** A request reads each list once, under a permit, and takes unions as bitmaps. It reserves each allocation first, and the audit queue counts the resolved ids. The same load now peaks at 197 MiB, with 2 s of CPU. The bitmaps do not use the catalog's codes, since a list can have ids that a restored catalog lacks.

**Tests.** `analyst.TestRandomRequestsAtTheLimitsStayWithinMemory`.
