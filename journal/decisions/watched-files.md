# Reading files that tills are still writing

## Problem

Many tills only append to a journal file. A line-item CSV has no end-of-receipt mark, so a file that is cut between two rows looks like a whole one with a smaller basket.

[A later decision](watched-file-state.md) replaced the whole-file reads and the pause after a poll.

## Options

None was timed.

| Option | Result |
|---|---|
| Keep a byte offset, and parse only the new rows | Not built. The importer's readers need the header, the other lanes' rows and earlier copies of a receipt, so this needs a second parser. |
| Wait until the file is rotated | Not built. A daily file would make every sale a day late. |
| **Parse the whole file at each change, and save the receipts that are new and whole** | Built. The pause after a poll is nine times its duration, which bounds the cost to a tenth of the time. |

A CSV receipt is whole once its lane has begun another. The last one of a lane has only a rotation or a timeout as evidence. If that guess is wrong, the longer receipt is a conflict, so the day is flagged.
A test reads every prefix of a file in each format, and requires that each saved receipt equals the import's.

A rejection travels as an invalid transaction, not as a report to the gateway, since only what is in an outbox survives a failover.

One wrong guess: a file that became unreadable dropped its unfinished receipts, which then timed out as gaps although the till completed them. They now stay with the file.

## The idle timeout

A default of 15 minutes recorded half a receipt after a longer pause. A lane's last receipt now waits until an hour before its day closes, and the timeout is an assertion.
The cost is that the open day is `missing_lane` while a lane is idle. Waiting for the next morning's first receipt was not built: every day would close with a gap, and then post one sale late.

## The catalog

Files were read under the bundle's catalog, so a later category that a file gave by name counted as `unknown` in an exact answer. The relay now asks the gateways before each poll, and saves the result.
Leaving names to the gateway was not built: the lines would differ from an import's, and conflict with them. Another catalog can encode a saved receipt differently, so each file's saved prefix is an annotation.
A former standby had the same error, since it recorded its replay before its first sync. An outbox now sends nothing to a gateway below the highest revision that it or its peer has seen.
