# A pair's open connections outlasted a revocation

- **Found by** an author of the fixes of 0.6.0 (a model), by reading.
- **Symptom.** A relay or standby that knew its peer's certificate to be revoked kept sending it sales and tokens. A relay probes ten times a second, so its connection never became idle.
- **Cause.** Only the handshake checked the revocations.
- **Fix.** Each write to the store's other machine checks the certificate of its connection against the current list. After a failure the next request dials again, and so finds a renewed certificate.
- **Considered.** Closing every connection at each revocation in the chain would cost all pairs a moment with one copy.
- **What remains.** A machine that has not received the revision cannot know. After `replace-gateway`, the survivor gets it with its enrolment.
- **Test.** `bundle.TestRevocationEndsAnOpenConnectionToThePeer`.
