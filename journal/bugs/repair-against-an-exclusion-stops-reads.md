# A repair against an exclusion stopped reads

- **Found by** an independent tester (a model).
- **Symptom.** A survivor died just as a repair ended. Writes stopped, a second repair started and never ended, and all queries got 503.
- **Cause.** The in-sync set outlived the first move. It had the dead node, so the second move could neither keep it nor end it, and a replica does not answer in that state.
- **Fix.** Reports list their exclusions, and no repair starts against one. See [the decision](../decisions/moves-keep-quorums.md).
- **What remains.** Writes wait for the dead node until the operator removes it, as after any death of a survivor beside a replica that is still excluded. The dead node may only be cut off, and its saved set would let it recover another without the new writes.
- **Why that stays.** Let A be the dead survivor, B the other and D the spare. Until A has given up the set {A, B}, it may recover an empty B alone. A cannot tell "D is down" from "I am cut off, B and D have acked, and B has then lost its disk", so B and D may not ack. The only rule against this is to end the exclusion, or to add D to it, before the move ends. That moves the last revision behind the same instant: A's death would then find the move unfinished, with two of its three replicas dead, and reads would stop too.
- **Test.** `repair.TestNoRepairStartsAgainstAnExclusion`
