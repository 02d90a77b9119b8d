# Gateway: waiting void discarded

- **Found by** an independent tester (a model). A clearing or an eviction dropped a waiting void, and its sale then
  counted on an exact day.
- **Cause.** Such an entry is no gap, and was removed like any other.
- **Fix.** A clearing keeps it. Waiting voids may keep half of the list, and evicting one makes gaps of the window
  before it.
- **Cost.** Over about 7,000 waiting voids make gaps.
- **Test.** `internal/gateway`: TestWaitingVoidIsNotDiscarded, TestEvictedWaitingVoidLeavesAGap.
