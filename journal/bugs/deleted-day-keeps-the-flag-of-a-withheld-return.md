# A deleted day kept the flag that only hid a withheld return

**Found by** an independent tester (a model), before the release.

**Symptom.** A return on a day with five buyers named a sale of two days before. A day 30 days earlier stayed unverified for good.

**Cause.** While the return is withheld, the whole window is flagged, to hide its sale's day. A day whose records were deleted meanwhile kept its flag, since deletion must end no doubt.

**Fix.** Once the return is released, a deleted day keeps the flag only if an unlinked refund can still mean it.

**Wrong guess.** The first test passed without the fix: its store had no acks, so it deleted nothing.

**Test.** `gateway.TestDeletedDayLosesTheFlagThatOnlyHidAWithheldReturn`.
