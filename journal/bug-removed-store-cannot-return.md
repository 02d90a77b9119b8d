# A store that was deleted before a start-hour change could not be listed again

- **Found by** an independent tester (a model).
- **Symptom.** `apply` said to keep the old start hour, which the chain file cannot do for one store.
- **Cause.** A removed store's calendar misses later changes, and the check of past days included those after its removal.
- **Fix.** A difference that starts after its last day is accepted, unless the aggregators have sales that it would move.
- **Cost.** None. A removed store that kept trading over the change is still refused.
- **Test.** `chain.TestStoreIsListedAgainAfterAStartHourChange`
