# One full disk blocked edits and revocations

- **Found by** an independent tester (a model).
- **Symptom.** With one of three aggregators on a full disk, the first edit succeeded and the next three failed. With that node stopped, all succeeded.
- **Cause.** A confirmed read waited 2 s for every responsive node to install the value, and its caller gave up after the same 2 s. A node with a full disk responds, and never installs.
- **Fix.** A read waits only for the majority. A change still waits for the others.
- **Test.** `register.TestReadIsConfirmedBesideAMemberThatCannotSave`
