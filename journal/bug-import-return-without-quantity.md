# Import: a returned item without a quantity had 0 units

- **Found by** an independent reviewer (a model).
- **Symptom.** A return row with a negative amount and an empty quantity was recorded with 0 `refund_units`, and no message.
- **Cause.** An empty quantity was rejected only beside a positive amount, since a negative one was taken for a coupon.
- **Fix.** A returned item needs a quantity, whichever sign the till gives it. The check follows the rules that mark returns.
- **Cost.** A refund of money alone needs the quantity 0.
- **Test.** `importer.TestReturnedItemWithoutAQuantityIsRejected`
