# A rebuild or an offline replay published one basket

- **Found by** an independent tester (a model). A closed day changed by one shopper's total.
- **Cause.** An empty buffer was taken for an earlier settle. A remote operator could also force a release by setting `closed` to yesterday.
- **Fix.** Both inferences are deleted, and a restore restarts the 24 idle hours.
- **Cost.** A settle before a restore must be repeated. A closed store releases its last remainder after 24 hours, or at a local settle.
- **Test.** `gateway.TestRebuildForcesNoRelease`, `TestRebuildAfterADowntimeForcesNoRelease`, `TestClosedDateLetsNoRemoteSettleForceARelease`, `TestEachCentralIncrementHasTenShoppersDespiteRestores`
