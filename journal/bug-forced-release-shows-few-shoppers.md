# A forced release shows the total of a few shoppers (open)

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** After 24 hours without a transaction, a closed day changes by exactly one late basket.
- **Why no fix is known.** Once a store is quiet, the central totals must equal its own. Take a quiet store that has
  reconciled, and add one sale. The totals must then differ by that sale, in whatever cell it is put.
- **Considered.** Noise, or waiting for ten shoppers, breaks that equality. Holding ten shoppers back only defers it:
  they too must leave when the store is quiet, and the next late sale is alone. Adding stores together before anyone can
  read them hides nothing if the others are quiet.
- **Test.** `gateway.TestQuietStoreRevealsNoTotalOfFewShoppers` is expected to fail.
