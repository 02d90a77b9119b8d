# A closure with an emptied list closed every store

- **Found by** an independent tester (a model).
- **Symptom.** `stores:` with no item hid an offline store in an exact answer.
- **Cause.** The decoder takes a null value for an absent key.
- **Fix.** A null `stores`, `regions` or `weekdays` is an error.
- **Cost.** None.
- **Test.** `chain.TestClosureListWithoutAValueIsAnError`
