# A takeover before the first sale made every later checkpoint unreadable

An independent tester (a model) tried a failover before a Chicago store's first sale. Days later, a clean restart reported a damaged checkpoint and rebuilt.

Times 0 and 1 stand for "nothing yet". West of UTC their business date is 1969-12-31, which the checkpoint could write and not read. Every test store was in UTC.

The gateway's conversion from a time to a day now returns no day before 1970-01-01, which covers each such use, and the reader accepts the checkpoints that already have that date.

Tests: `gateway.TestTakeoverBeforeTheFirstSaleWestOfUTCKeepsTheCheckpointReadable`, `gateway.TestCheckpointWithTheDayOfTimeZeroIsReadable`.
