# A new disk that stayed offline past the window dropped late sales

- **Found by** an independent tester (a model). Their day was exact without them.
- **Cause.** Their raw data was deleted, and deleted days never became gaps at a restore.
- **Fix.** Raw data stays until its ack. A day that a disk deleted before its first connection becomes a gap unless its sums equal the adopted ones.
- **Cost.** See bug-damaged-checkpoint-loses-days.md.
- **Test.** `gateway.TestLateSalesOfADiskThatStaysOfflinePastTheWindowMakeAGap`
