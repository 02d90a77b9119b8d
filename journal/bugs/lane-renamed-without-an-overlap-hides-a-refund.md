# A lane that is renamed without an overlap hides a refund (open)

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** A watched return names its original under the lane's new name. The sale was saved under the old one, and its day has no flag.
- **Cause.** Only [an overlap of exports](refund-under-a-renamed-lane-before-the-overlap.md) shows a rename.
- **Not fixed.** No change was tried. Without that evidence, each refund of another relay's sale with an equal number would make a gap.
- **Test,** expected to fail. `watch.TestReturnUnderALaneRenamedWithoutAnOverlapFlagsItsSale`.
