# A lowered window shortens the replay (open)

- **Found by** a developer (a model), in 1 of 500 random histories. It precedes the verdicts of deleted originals.
- **Symptom.** The window falls from 6 days to 2 in a revision that only the successor receives. After that clean takeover, five days before the earlier window stay unverified. No figure is wrong.
- **Cause.** By reading: the replay has three of the new windows and six days, and the flags follow the earlier window, so the returns of those days lack their originals.
- **No fix was tried.** A longer replay would also have to keep the doubts and verdicts of its additional days, which each gateway drops by its current window. Without those it could end a flag wrongly.
- **Test.** Marked: `recovery.TestWindowThatOnlyTheSuccessorLowersFlagsNoDay`.
