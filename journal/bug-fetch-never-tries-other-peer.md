# Every fetch went to one stalled peer

- **Found by** an independent tester (a model).
- **Symptom.** 2 of 4 stores were unready after 90 s, beside a healthy peer.
- **Cause.** The core alternated peers, and the network redirected every second fetch.
- **Fix.** A retry rotates from the peer that was really used, and first fetches avoid a stalled peer for 30 s.
- **Cost.** None.
- **Test.** `links.TestFetchLeavesPeerWhoseRepairsDoNotArrive`
