# A restarted gateway forgot a central loss

The project had noted this bug, and an independent tester (a model) reproduced it. A second gateway wrote a day to emptied aggregators and restarted. The first, with a higher epoch, then overwrote that day, which stayed exact without those sales.

A fenced gateway compared its acked days with the central ones only if this process had seen the aggregators empty.

It now always fetches the winner's state, and compares if that history began earlier. Two histories with the same start need the knowledge itself, so the disk keeps it until its next restore.

Test: `gateway.TestRestartedGatewayReportsItsAckedDaysThatAnotherOverwrites`.
