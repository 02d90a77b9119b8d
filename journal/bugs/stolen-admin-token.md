# A stolen PC's admin token worked at its replacement

- **Found by** an independent tester (a model).
- **Symptom.** After the manual's procedure for a theft, the stolen `admin.token` posted sales to the new gateway.
- **Cause.** `replace-gateway` kept both tokens, and the manual named only the tills'.
- **Fix.** The command always generates a new admin token, which no till needs.
- **Rejected.** Naming both files in the manual: a forgotten step would again fail silently.
- **Test.** `cases.TestReplacementGatewayRefusesTheLostAdminToken`
