# Gateway: import batch unlinks returns

- **Found by** an independent tester (a model). A 2 MiB batch boundary decided whether an imported return revised its
  sale's day.
- **Cause.** The window was measured from the clock, unless the batch was history.
- **Fix.** It is always measured from the return's time.
- **Cost.** None.
- **Test.** `internal/gateway`: TestLinkWindowIsMeasuredFromTheReturn.
