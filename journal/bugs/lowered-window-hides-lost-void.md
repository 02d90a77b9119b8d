# A lowered window hid the lost void of a return

The project had noted this bug, and an independent tester (a model) reproduced it. A return was linked to a sale nine days earlier, the window was lowered from 10 days to 3, and the return's void was lost with the disk. The sale's day kept the refund, and was exact.

The days that a lost void can change were derived from the current window.

The gateway now keeps the earlier window for one new window and a day, and its summary passes it to a successor.
The first attempt lowered `revisable_since` instead. That flagged every day of the old window, with or without refunds, and `TestLossAfterALoweredWindowHasTheShorterCaveat` failed.

Test: `gateway.TestLoweredWindowHidesNoLostVoidOfAnEarlierReturn`.
