# A rejected void's refund counts twice if it is sent as a return

An independent tester (a model) found it. After a restore, the rejection of a void advises to send its refund as a return. Once the earlier days are replayed or cleared, both count, and the day is exact.

- **Cause:** A return with another id leaves the void waiting. `resubmitUnknownVoids`, or the arrival of the original, then records it.
- **Fix:** The rejection advises a return with the void's id, which resolves the waiting void. A return under another id is another refund, which is no bug: only an id shows that two transactions are one, and the same holds without a restore. Matching by amount would drop a second, equal refund.
- **Test:** `gateway.TestRefundOfARejectedVoidThatIsSentAsAReturnCountsOnce`, `TestReturnUnderAnotherIDThanAWaitingVoidIsAnotherRefund`.
