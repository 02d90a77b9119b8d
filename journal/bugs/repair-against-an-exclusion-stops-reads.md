# A repair against an exclusion stopped reads

- **Found by** an independent tester (a model).
- **Symptom.** A survivor died just as a repair ended. Writes stopped, a second repair started and never ended, and all queries got 503.
- **Cause.** The in-sync set outlived the first move. It had the dead node, so the second move could neither keep it nor end it, and a replica does not answer in that state.
- **Fix.** Reports list their exclusions, and no repair starts against one. See [the decision](../decisions/moves-keep-quorums.md).
- **What remains.** Writes wait for the dead node until the operator removes it, as after any death of a survivor beside a replica that is still excluded. The dead node may only be cut off, and its saved set would let it recover another without the new writes.
- **Test.** `repair.TestNoRepairStartsAgainstAnExclusion`
