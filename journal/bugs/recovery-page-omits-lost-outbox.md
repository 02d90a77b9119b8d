# The recovery page said to stop although the only outbox was lost

- **Found by** an independent tester (a model).
- **Symptom.** The gateway and its only relay ran on the dead PC. After step 3, every day up to the loss stayed flagged.
- **Cause.** The step said that a store with lanes needs no replay, and omitted that the outboxes must survive.
- **Fix.** The step names that condition. The flags were right: a new outbox cannot know that the watched directory still has every file.
- **Test.** `outbox.TestDamageEndsTheCoverageAndAPeerRepairsIt` shows that such an outbox covers no earlier time.
