# A restart within 3 s of a death waits for the dead replica (open)

- **Found by** a model's review of the docs' stated limits.
- **Symptom.** C dies, and A restarts before the exclusion. A and B answer nothing.
- **Cause.** A is ready only once it has merged from C, or from a committed set.
- **Fix.** None is possible while a disk can be old without a sign. A and C may have acked a write that B lacks, and A may have lost it. For A and B that run equals the one with an intact disk and no such write. The same holds for the other waits in docs/architecture.md.
- **Cost.** Stores keep recording. Starting C on any disk, or declaring it lost, ends the wait.
- **Tried and rejected.** A mark of a clean shutdown: a copy of the disk has it too.
- **Test.** `simulation.TestSurvivorThatRestartsBeforeExclusionAnswers`, expected to fail
