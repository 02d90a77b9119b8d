# A takeover ends the gap of a till outage

- **Found by** an independent tester (a model), on real processes. It was a regression of listing silence behind a relay.
- **Symptom.** A `no_transactions` day became exact after a takeover, with 17,000 of 24,000 cents.
- **Cause.** The successor judged an adopted silent day again once the lanes had replayed it. Its reference days, up to 8 weeks earlier, can precede the replay, and cells have neither minutes nor folded hours. So the usual count was 0.
- **Fix.** It judges the day again only if the lanes have also replayed each reference day of its run. Dropping the gap when the day gains a transaction would be wrong: the cells do not say whether that is in the silent time.
- **Cost.** If the tills send the missing hours after the takeover and the references are not replayed, the gap needs control totals or a clearing, as it does without lanes. [An attempt](late-upload-leaves-an-adopted-silence.md) to narrow that failed.
- **Test.** `gateway.TestTakeoverKeepsASilenceWhoseReferenceDaysAreNotReplayed`, `recovery.TestRandomTakeoversChangeNoExactDay`.
