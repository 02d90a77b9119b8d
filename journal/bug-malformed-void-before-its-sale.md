# A malformed void did not list the day of a sale that the disk lacked

An independent tester (a model) found it. The sale arrived after the void, or was in the cells that a restore adopted. Only the void's day was a gap, and the sale's day was exact without the refund. A rejected return, and a void with a wrong time, never listed their sale's day.

- **Cause:** `addOriginalDay` looked the sale up once, at some rejections of voids, and the entry did not keep `original_id`.
- **Fix:** The entry of each rejected void or return keeps it, and each release looks up the missing originals. Their days are gaps for as long as the entry's own. After a restore, a void without an original lists the unreplayed days, as a waiting one does.
- **Cost:** Two fields in the rejected list, and one lookup an hour for each such entry. Entries of an earlier release lack the id.
- **Test:** `gateway.TestMalformedVoidListsTheDayOfASaleThatArrivesLater`, `TestMalformedVoidOfALaterSaleEndsWithItsCorrection`, `TestMalformedVoidListsTheDayOfAnAdoptedSale`, `TestRejectedReturnListsTheDayOfItsSaleWhileItsOwnDayIsAGap`, `TestVoidWithAFutureTimeListsTheDayOfItsSaleUntilThatIsCleared`
