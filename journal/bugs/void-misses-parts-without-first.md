# A void missed the saved parts of a receipt without its first part

- **Found by** an independent tester (a model).
- **Symptom.** `R1/2` and `R1/3` were saved and `R1` was not. The void of `R1` left both counted, on an exact day. If `R1` came an hour later, the released part was refunded instead of cancelled, and sales and refunds were both too high.
- **Cause.** A void without its original waits in the rejected list, and the linker found parts only through the first one.
- **Fix.** The linker asks for the waiting voids of an id, and applies them to the saved parts.
- **Tried and considered.** A gap alone would leave the gross figures depending on the order. Saving the void would make the first part look like the reuse of a voided id.
- **Test.** `gateway.TestVoidCancelsTheSavedPartsOfAReceiptWithoutItsFirst`
