# Two rebuilds subtracted one void twice

- **Found by** an independent tester (a model). Net sales were too low for good.
- **Cause.** The first rebuild booked a logged cancellation as a refund, since it followed the adopted cells. The second booked it as a cancellation again.
- **Fix.** A void after the adopted cells cancels its sale if the day's excess covers that sale.
- **Cost.** None.
- **Test.** `gateway.TestSecondRebuildSubtractsNoVoidTwice`
