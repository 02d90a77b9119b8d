# A standby kept a certificate from a revoked issuer

- **Found by** an independent tester (a model).
- **Symptom.** After the aggregator that had enrolled a pair was removed, only the active machine renewed. Its relay then refused the other, and sales had one copy.
- **Cause.** A standby checked only its own old catalog, and the expiry.
- **Fix.** It reads the active gateway's catalog every 10 s, and renews if its issuer is revoked or a host is new.
- **Rejected.** Applying those revocations to the standby's calls of its peer: it would take over from a healthy gateway that has not renewed yet.
- **Test.** `operator.TestBothMachinesOfAPairOutliveTheirIssuer`
