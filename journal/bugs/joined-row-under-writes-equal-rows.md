# Under writes_equal_rows, a row of two joined exports adds a unit

**Found by** an earlier tester (a model), and again by an independent one.

**Symptom.** Two exports were joined without a header, and both had one receipt. Its subtotal prorated the copy away, so the verified day had 21 units for 20.

**Cause.** Two for the price of one gives the same bytes, and the key says that equal rows count.

**Fix.** In part. A receipt that consists of copies, of which one reaches the subtotal, is rejected if the file has no other discount that only a subtotal states. Beside such a discount the bug remains.

**Failed attempts.** Rejecting every such receipt would make each day a gap for a till with that offer, and the key could no longer end it. Excusing the receipt if the file has other equal rows would excuse it in nearly every file of a till that needs the key.

**Tests.** `importer.TestTwoForOneBesideOtherEqualRows`, `importer.TestJoinedRowBesideADiscountAddsNoUnit`.
