# A stolen PC's admin token worked at its replacement

- **Found by** an independent tester (a model).
- **Symptom.** After the manual's procedure for a theft, the stolen `admin.token` posted sales to the new gateway.
- **Cause.** `replace-gateway` kept both tokens, and the manual named only the tills'.
- **Fix.** The command always generates a new admin token, which no till needs.
- **Missed at first.** A relay on another machine reads the gateway's catalog with that token. The manual and the command now say to copy the new bundle to it.
- **Rejected.** Naming both files in the manual: a forgotten step would again fail silently.
- **Test.** `cases.TestReplacementGatewayRefusesTheLostAdminToken`
