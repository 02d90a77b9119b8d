# Under writes_equal_rows, a row of two joined exports adds a unit

**Found by** an earlier tester (a model), and again by an independent one.

**Symptom.** Two exports were joined without a header, and both had one receipt. Its subtotal prorated the copy away, so the verified day had 21 units for 20.

**Cause.** Two for the price of one gives the same bytes, and the key says that equal rows count.

**Fix.** In part. A receipt that consists of copies, of which one reaches the subtotal, is rejected if it repeats several rows, or if the file has no other discount that only a subtotal states. A receipt of one row beside such a discount remains.

**Why that remains.** Two histories give the same file and the same daily totals. In one, a customer buys two for the price of one and nothing else; in the other, two exports that share that one receipt are joined without a header. Totals have no units. The mapping's `writes_equal_rows` is the operator's statement for the first.

**Failed attempts.** Rejecting every such receipt would make each day a gap for a till with that offer, and the key could no longer end it. Excusing the receipt if the file has other equal rows would excuse it in nearly every file of a till that needs the key. Requiring a second receipt with that offer would reject the ordinary days on which it sells once.

**Tests.** `importer.TestTwoForOneBesideOtherEqualRows`, `importer.TestJoinedRowsBesideADiscountAddNoUnits`, and `importer.TestJoinedRowBesideADiscountAddsNoUnit`, which is marked.

**Second reading.** A second developer (a model) tried to refute this, by reasoning. A join would usually repeat the neighbors of that receipt too, or step back in time, but two exports that overlap in one second do neither. The totals' cents and counts are equal in both histories, and a flag cannot name units alone. The offer is an ordinary day, so the argument stands.
