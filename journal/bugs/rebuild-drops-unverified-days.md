# A rebuild made an unverified import exact

An independent tester (a model) imported half of four old days into an offline gateway, without totals, and then rebuilt it. The days became exact.

The mark was only in the checkpoint and in an unsent version. The rebuild kept neither.

A rebuild now keeps the marks, and a progress record follows each checkpoint that changes them. Taking the flags of the logged summary would be simpler, but those include a recovery's, which must end without totals of their own.

Test: `gateway.TestRebuildKeepsTheUnsentMarkOfAnImport`.
