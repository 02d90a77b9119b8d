# An entry of `types` turned a POSLog return into a void

- **Found by** an independent tester (a model) of the fix for unknown link reasons.
- **Cause.** A code that means a void as a transaction's type also translated a return link's reason.
- **Fix.** In a transaction of only refunds, `types` makes a void only of a link that would otherwise be rejected as a possible one.
- **Failed attempt.** Applying that beside any items, or beside a returned deposit, counted a void that repeats its items as a second sale, as another independent tester (a model) found. `importer.TestPOSLogVoidWithAMappedReasonAndItemsIsNoSale`
- **Test.** `importer.TestPOSLogTypeOfVoidsDoesNotTurnAReturnIntoAVoid`
