# A merge dropped one branch's settings

- **Found by** an independent tester (a model).
- **Symptom.** After a restore from an old output directory, gateways returned to a weaker `refund_detail`. In another run a sign-in group got back a store that it had lost, and a replaced token stayed revoked.
- **Cause.** The merge took all shared settings from the branch that had changed any last, and all central sections from its base. A token whose name the base still used was revoked, although the fork had revoked the old one.
- **Fix.** Each field comes from the branch that has changed it, and revocations apply before tokens are joined. See [the decision](../decisions/recovery-without-inference.md).
- **Test.** `signed.TestRecoverOfRandomForksLosesNoSetting`, `signed.TestRecoverNamesContestedSettingsAndKeepsTheStricterPrivacy`, `signed.TestRecoverKeepsATokenThatAForkHasReplaced`
