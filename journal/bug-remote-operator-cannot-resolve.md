# A remote operator could not resolve a rejection

- **Found by** a developer (a model), from reading, and reproduced in process.
- **Symptom.** `POST /v1/rejected/resolve` took only ids, and a remote caller's list has none. Only clearing the whole day ended the gap.
- **Cause.** The fix that removed ids from the remote list gave sequences to the resubmission, but not to the resolution.
- **Fix.** It takes `sequences` too. An unknown one is ignored, like an unknown id, so a retry is harmless.
- **Cost.** None.
- **Test.** `server.TestRemoteCallerResolvesARejectionBySequence`
