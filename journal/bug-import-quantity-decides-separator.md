# Import: a quantity decided the decimal separator of the amounts

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Beside the quantity `1.0`, `12.000` was 12. One mistyped `3.49` did the same in a file of decimal commas.
- **Cause.** The first value that showed a separator decided every other.
- **Fix.** A number with two readings needs evidence other than `1.0`, and no contradiction in the file.
- **Cost.** One more pass over a file that has such a number.
- **Test.** `importer.TestAmbiguousNumberNeedsConsistentEvidence`
- **Second tester.** Yen amounts such as `1,250` beside `1.0` were rejected. That quantity now suffices for a thousands separator (`TestDecimalQuantityShowsAThousandsComma`).
