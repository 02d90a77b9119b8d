# A replacement relay with a slow clock reported the wrong loss

- **Found by** three independent testers (models).
- **Symptom.** An empty relay started with a clock a day behind. Its loss ended before the lost sales, and without a peer it claimed days before its creation. So did a till's new or damaged outbox.
- **Cause.** Both times came from the wall clock at the start, when it is most often wrong.
- **Fix.** They are marked as unchecked, and the first reply of a gateway corrects them before any claim. See [the lane's clock](../decisions/lane-clock.md).
- **Test.** `relay.TestNoClaimCoversARefusedOrLostLine`
