# A replay made conflicts of validly reused ids

- **Found by** an independent tester (a model).
- **Symptom.** Receipt numbers wrapped after two correction windows, when the ids were free again. After a takeover, 140 confirmed sales were conflicts, new ones too: 520,000 cents for 660,000, flagged.
- **Cause.** A replay spans three windows, and `findRepeated` ignored the dates.
- **Fix.** A lane's transaction whose id has only owners over a window and a day away is saved with its date as a suffix. A refund is linked to the latest owner before it.
- **Tried and considered.** Selecting the owner by time inside the linker would handle every order, but each of its lookups assumes one owner. So a sale whose refund has overtaken it in another lane stays a conflict, which is flagged. Imports keep the old rule: the same receipt under another date order would count twice.
- **Test.** `gateway.TestTakeoverKeepsReusedIDsApart`, `gateway.TestReusedIDIsAConflictIfItsRefundsAreAmbiguous`
