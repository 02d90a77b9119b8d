# A replay of the whole window subtracts a void twice on its first day

An independent tester (a model) found it. A void with lines had cancelled a sale of the day before the window. After a disk replacement and a replay it counts as a refund too, and control totals verify the day.

- **Cause:** `lacksEarlierDay` ignores the days before the window, although a void on its first day can have cancelled a sale of the day before.
- **Fix:** It considers the whole correction window before the void.
- **Cost:** The void's day is a gap until the earlier days are sent as history, or it is cleared.
- **Test:** `gateway.TestReplayOfTheWindowSubtractsNoVoidTwice`.
