# Import: the void of part of a return became a negative sale

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** Under `returns: negative_quantity` with unsigned amounts, it lowered net sales instead of raising them.
- **Cause.** Only a whole reversal was matched with its return.
- **Fix.** Beside a return, a flagged sale line needs a sold item of its category.
- **Cost.** That rejection.
- **Test.** `importer.TestVoidOfPartOfAReturnIsNoSale`
