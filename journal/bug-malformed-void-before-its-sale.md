# A malformed void does not list the day of a sale that the disk lacks (open)

An independent tester (a model) found it. The sale arrives after the void, or is in the cells that a restore adopted. Only the void's day is a gap, and the sale's day is exact without the refund.

- **Cause:** `addOriginalDay` looks the sale up once, at the rejection, and the entry does not keep `original_id`.
- **Test:** `gateway.TestMalformedVoidListsTheDayOfASaleThatArrivesLater` is expected to fail.
