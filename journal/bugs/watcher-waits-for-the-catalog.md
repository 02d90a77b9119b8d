# Files vanished unread while the watcher waited for a gateway

**Found by** an independent tester (a model).

**Symptom.** With a paused gateway, a file that stayed for 10 s was never seen. After a start without a gateway, a listed file was truncated with no gap. Each lost 15,000 of 30,000 cents on an exact day.

**Cause.** One loop listed, asked for the catalog, read, and then paused for nine times as long. Nothing recorded bytes that were listed but not read.

**Fix.** A goroutine only lists and opens files. It hashes their first bytes, so the rewrite of unread bytes is a loss ([rule](../decisions/watched-file-state.md)).

**Tests.** `watch.TestFilesAreListedWhileNoGatewayReplies`, `watch.TestEachReceiptCountsOnceOrItsDayIsAGap`.
