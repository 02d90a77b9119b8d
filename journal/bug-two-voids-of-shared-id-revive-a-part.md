# Two voids of a shared id revived the return of an exchange

An independent tester (a model) found it. Two exchanges shared an id, and the second one's void arrived first. All was voided, but an exact day had a refund.

- **Cause:** The effect of the later void stood for the earlier one. A second visit of the part found that effect reassigned to the conflict, and undid it.
- **Fix:** Beside a reassigned void, only an effect with the void's own time stands for it.
- **Cost:** None.
- **Test:** `gateway.TestTwoVoidsOfASharedIDVoidBothExchanges`
