# A repeated delivery saved a void that had been a conflict

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 15 voids with lines reused ids, were entered again as returns, and were resolved. After the deletion of the ids' owners, a relay restarted on an empty directory. The refunds were 3000 cents, not 1500, under a flag, and two deleted days became gaps.
- **Cause.** [The rule for repeated conflicts](repeated-delivery-saves-a-conflict.md) exempted voids, but one with lines and an unknown original is saved as a return.
- **Fix.** The rejected list remembers such a conflict too. Its key includes `original_id`, so no later void means it, and a void with a corrected `original_id` is judged anew.
- **Cost.** Such voids share the limit of the removed conflicts.
- **Not covered.** A successor has no such memory. Its replay can save the void, on a day that the conflict has marked, and that is unverified.
- **Test.** `gateway.TestRepeatedDeliverySavesNoVoidThatWasAConflict`
