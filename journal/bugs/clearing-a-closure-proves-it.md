# Clearing a closure's loss counted as evidence for it

- **Found by** an independent tester (a model).
- **Symptom.** Returns on a declared closure were lost with the disk. After the clearing, their sale day was exact with 0 of 3,000 cents of refunds.
- **Cause.** A closure without a transaction or a loss gap is proven, and the clearing removed that gap.
- **Fix.** A cleared closure needs control totals.
- **Test.** `gateway.TestClearedLossOfAClosureIsNoEvidence`
