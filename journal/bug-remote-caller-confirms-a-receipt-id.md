# A remote caller can confirm a receipt's id (open)

- **Found by** a developer (a model), from reading, and reproduced in process.
- **Symptom.** A transaction with the id of a withheld basket gets `conflict`, and one with another id is accepted. With the same time,
  shopper and lines too, it is a duplicate. A resolution by id likewise shows whether a rejected entry has that id.
- **Cause.** These are the replies that make a sale count exactly once, and tills are remote callers with a token that the operator has too.
- **Considered.**
  - Reporting a conflict as accepted: the till would take a sale as saved that counts nowhere.
  - Recording it as another sale: a retry whose content changed would count twice.
  - Refusing the admin token there: the POS token gives the same reply, and a remote import needs it.
- **What limits it.** A wrong guess records a sale, and a right one lists a gap until it is resolved. The conflict's reply shows nothing of the basket
  (`server.TestRemoteRepliesDoNotDependOnAWithheldBasket`).
- **Test.** `server.TestRemoteCallerCannotConfirmAReceiptID` is expected to fail.
