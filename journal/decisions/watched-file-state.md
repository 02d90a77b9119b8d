# Each watched byte is saved, pending or a gap, across restarts

## Problem

Independent testers (models) showed about twenty ways in which a watched directory lost, doubled or blocked sales. Most had one of three causes: the watcher's knowledge was only in memory, one loop both listed and read, and a file was parsed whole or not at all.

## Rule

1. A goroutine lists and opens files each second, and does nothing else.
2. Each file has a record in the outbox: the hash of the text that is read, the byte ranges of its unfinished receipts, and the periods that it may lack. Those periods retract the lane's claims.
3. Content that vanishes without an open handle is a *loss*. It becomes a gap unless another read has its last receipts.
4. Each saved receipt has a fingerprint on disk, which is written before its lines.

## Options

| Question | Option | Result |
|---|---|---|
| Vanishing bytes | Copy each byte to a spool at once | Not built. The spool needs the outbox's encryption and limits, and a write and a truncation can still fall between two polls. |
| | inotify | Not built. Its events have no sizes, and it does not see other machines' writes to a share. |
| What is a copy | Equal prefix hashes | Not built. It misses an export with a new title or without seconds, and a POSLog file whose end tag is overwritten. |
| | **The last receipt of each lane, with at least its rows** | Built. One rule covers copies, archives, rewrites and rsync. |
| Memory | Parse only the new rows | Not built. The readers infer a file's conventions from its other rows. |
| | **Windows of 16 MiB, with the header, the unfinished receipts and 256 KiB of context** | Built. A large store's daily export is still read whole. Under a limit of 1 GiB, a file of 100 MiB ended the relay three times before, and does not now. |
| Repeats | Ask the gateway, as an import does | Not built. A watcher must work while no gateway replies. |
| | Scan the outbox | Not built. It has up to 4 GiB of encrypted lines. |
| | **Fingerprints by day** | Built: 58 bytes a receipt, or 1 MB a day for 17,000 baskets. |

## Where evidence ends

Nothing shows whether a till appended in the second before a truncation. Flagging every truncation without a copy would flag each day of a store that overwrites one nightly export.
So a file that was written within a minute, and then observed unchanged for an hour, may be overwritten. Once a file has been seen to grow, it always needs a copy.

Nothing lists the files that came and went while the relay was down. The directory's time shows only its last change, and flagging each change would flag every store whose till creates its journal before the relay starts.
The downtime is a gap if the directory has changed and has the same names, or if some file has stayed no longer than the downtime before.

A known file that is gone after a downtime may have grown first. Flagging each would flag every day of a store whose retention job runs at boot.
So the removal of a file is no loss if it had been idle for two days, while another was written.

Content that is written to an empty journal and removed again between two listings leaves only [its modification time](../bugs/truncation-between-two-listings.md).

## Costs

- A truncation whose copy is outside the pattern flags its day, and so does a file that is overwritten with other receipts more often than hourly.
- A recent file that is removed while the relay is down flags that time.
- Each file in the directory has a record of a few hundred bytes, in memory and in the outbox's state.
- A CSV export of over 16 MiB whose rows are not grouped by receipt can give conflicts, and needs an import.

## Test

`watch.TestEachReceiptCountsOnceOrItsDayIsAGap` runs a real watcher on random histories in the three formats. Without faults it requires every receipt and no gap. Four defects of the first version appeared only beyond the default of 60 seeds, so run `-histories 1500` after a change.
