# The audit log dropped lines on a healthy disk

- **Found by** an independent tester (a model).
- **Symptom.** One token's queries of 60 KB, padded with spaces, made the log lose 2,424 of 3,750 lines, another token's
  too.
- **Cause.** A record counted its raw request against the queue, which was written only every 200 ms, and a full queue
  dropped whole records.
- **Fix.** A request over 16 KiB encodes its own queries and counts their real size. A filling queue wakes the writer.
  Without room for the text, the line is kept with `queries_omitted`, and one token can take only half of the room.
- **Cost.** A large request encodes its queries after its reply. Lines are still dropped when 8,192 wait for the disk.
- **Test.** `audit.TestLargeRequestsDisplaceNoLine`
