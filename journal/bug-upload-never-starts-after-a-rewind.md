# An upload never started on a link with frequent resets

- **Found by** a long run of the fault checker (seed 204): two gateways got no ack for 40 s after a restore.
- **Cause.** When an aggregator held nothing of an upload, the gateway assumed a lost ack, and sent an empty push. After the rewind it
  started the upload on the same connection. The empty push carries the summary, here 3.8 KB. The link was reset after 7 KiB, so the first
  fragment never arrived, and each connection repeated this. Release bba488e has the same livelock (reproduced with a summary of many gaps);
  caveats make such a summary more likely.
- **Fix.** An upload that follows a rewind or a divergence, and has shown no progress, is sent again at the start of the next connection.
- **Cost.** If such an upload arrives whole, and every progress report and its ack are lost, it is sent twice. It then has at most 24 KiB.
- **Wrong guess.** No fault seemed active, so the aggregator was suspected. The checker's disk loss resets the store's link until the ack,
  and faults.log has no line for that.
- **Test.** `TestUploadStartsAfterARewindThatFillsTheConnection` in test/faults/links.
