# The void of a moved return did not revise its sale's void

- **Found by** an author of the fixes of 0.6.0 (a model), with seed 2025 of the failover model with doubts.
- **Symptom.** A return overtook a sale with a reused id, and was moved to it. The sale was voided, and then the return. The sale's void still refunded only the rest, and the day was exact.
- **Cause.** `UpdateLinks` took the sale's id from the return's first record, which names the earlier owner.
- **Fix.** It also updates the sale of the return's current copy.
- **Cost.** One more lookup for each return whose links are updated.
- **Test.** `gateway.TestVoidOfAMovedReturnRevisesTheVoidOfItsSale`
