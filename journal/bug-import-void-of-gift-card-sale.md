# Import: the void of a gift card's sale made a lasting gap

- **Found by** an independent tester (a model).
- **Symptom.** Each import of a valid export exited with 1, and its day stayed `partial`.
- **Cause.** Nothing is sent for a receipt without an item, but its void was sent, and waited for it.
- **Fix.** That void is skipped if the import has its original. The void of a receipt whose items were voided is still sent, since an earlier export can have them as a sale.
- **Cost.** If the original is not in the import, or an earlier release has sent the void, the rejection needs `POST /v1/rejected/resolve`.
- **Test.** `importer.TestVoidOfAGiftCardSaleMakesNoGap`
