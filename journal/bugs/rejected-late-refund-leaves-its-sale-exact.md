# A rejected late refund left its deleted sale's day exact

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Under a window of 4 days, a relay confirmed 12 refunds on day 1 and delivered them on day 8. They were `too_old`, and day 1 was a gap. Day 0, with their sales, was exact without 1,200 cents.
- **Cause.** A regression of [the retention bound](retention-outruns-a-missing-lane.md). Only a saved refund and a waiting void looked for a deleted original. Any other rejection looked only among the retained ones.
- **Fix.** Each first verdict on a lane's refund looks for a deleted original. A line with a wrong or unreadable time is placed by its confirmation. A second refund of one original is no repeat of the first if it changes other days.
- **Cost.** None on a lane that is less late than the deletion.
- **Tests.** `gateway.TestRejectedLateRefundOfADeletedSaleFlagsItsDay`, `gateway.TestRandomLateRefundsFlagEachDayThatTheyChange`
