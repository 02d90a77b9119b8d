# A replay past the window made two days exact without moving their refunds

- **Found by** an independent tester (a model), on real processes. A gateway on an empty disk booked 15 returns of a lost day's sales on their own day, with a caveat. That day was replayed as history 35 days later. Both days became exact, with 60,000 and 45,000 cents for 45,000 and 60,000.
- **Cause.** The caveat followed from the unreplayed days alone, but a replay links only the returns that are still in the log.
- **Same mistake.** A void that had refunded an unreplayed return again lost its caveat and gaps at such a replay, and kept both refunds.
- **Fix.** When retention deletes raw data of a caveat's first or last day, the caveat is saved in the checkpoint. The days of such a void stay gaps until they are cleared.
- **Cost.** Those days' refunds by sale date stay inexact, even if later control totals show that no sale was lost. A replay still makes them exact while no raw data of the two days is deleted.
- **Test.** `gateway.TestHistoryReplayEndsOnlyTheCaveatOfARetainedReturn`, `gateway.TestHistoryReplayOfAReturnKeepsTheGapsOfADeletedVoid`
