# A renamed lane counted twice if two exports overlapped briefly

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**Symptom.** Exports of 08:00 to 14:00 and 13:00 to 20:00 had lane `2` and `POS02`. Their 12 common receipts counted twice, on an exact day.

**Cause.** [The rule](renamed-lane-doubles-a-watched-export.md) required the matches to be most of a lane's whole day.

**Fix.** They also count if they are most receipts of both lanes in the period that both cover.

**Not chosen.** Most of either lane in that period. An export whose first receipt matches by chance, and whose others are later, would be flagged.

**Cost.** Two lanes are taken for one if the last saved receipt of one equals the first exported receipt of the other in number, time and totals.

**Tests.** `watch.TestRenamedLaneSavesNoReceiptOfAShortOverlapAgain`, and the step "export under another lane" of the random histories.
