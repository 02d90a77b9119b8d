# A recovery restored a token's revocation, but not a user's

- **Found by** an independent tester (a model).
- **Symptom.** After a restore and a hand-back, a revoked user's session and access token worked again.
- **Cause.** Headers carried only serials and token digests. Revoked users were in the central sections, which no gateway holds.
- **Fix.** Each header has a digest and the time of the user revocations that it adds. They apply once the header is adopted or merged.
- **Cost.** Whoever has a gateway's catalog can test a guessed name against the digests.
- **Test.** `signed.TestUserRevocationOutlastsTheCentralSections`
