# The catalog's size could block a revocation or a hand-back

- **Found by** an independent tester (a model), by arithmetic, and by the author of [the size check](oversized-edit-blocks-all-edits.md).
- **Symptom.** A catalog within a few entries of its limit refused a revocation. And a gateway could hand back only 16 MiB, or about 25,000 headers, although they are never compacted.
- **Fix.** The last 1/64 of each limit is only for edits that revoke a credential or shrink the catalog. A hand-back may be as large as a catalog.
- **Growth.** Take 2,400 stores, each invited once a year by an edit of its own, with five revocations and five edits of a store a day, and one edit of 256 scattered stores a week. Ten years make 61,022 headers and 36 MB, of 67 MB. On four busy cores, signing the next edit took 54 ms, checking its size 0.6 s, applying it 58 ms, and loading the whole 2.2 s without its signatures.
- **Left.** By extrapolation, that chain reaches the limit after about 17 years. One that edits 256 scattered stores daily does within four.
- **Tests.** `signed.TestRevocationFitsInACatalogThatRefusesOtherEdits`, `signed.TestTenYearsOfEditsAndInvitationsReachNoLimit`. No test hands back over 16 MiB.
