# A user without a group could not sign out

- **Found by** an independent tester (a model).
- **Symptom.** Her sign-out got 403, and her session worked again when the group returned to the chain file.
- **Cause.** The sign-out needed the permission of a query.
- **Fix.** It needs only a session.
- **Test.** `server.TestUserWithoutAGroupCanSignOut`
