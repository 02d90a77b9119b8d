# A lane that died just before its end left the window exact for a day

- **Found by** the author of [another fix](end-of-a-running-lane-flags-the-window.md) (a model), by reading.
- **Symptom.** A lane died less than a minute before an edit gave it a past `to`. It could have confirmed a late sale or a return, but the earlier days stayed exact for 24 hours.
- **Cause.** The time since its last claim became a loss only when the wait for the next one ended, and was no doubt until then.
- **Fix.** The window is unverified and marked as outside the lanes during the wait, so a successor adopts both. The wait ends at a release, since a claim can have the time of a sale.
- **Cost.** A backdated `to` of a running lane flags the window for up to an hour. After a takeover in that hour, it needs control totals.
- **Test.** `gateway.TestLaneThatDiesBeforeTheEditThatEndsItFlagsTheWindow`. Its case with a takeover passed before the fix too, since that successor has no claim of the lane.
