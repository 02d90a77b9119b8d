# After log damage, the void of a return reversed it on another day

The failover model found it with seed 288: an exact day had 700 cents of refunds too few.

A return had arrived before its sale, so a derived copy linked it later. Its void mirrored that link. Log damage then lost the copy and kept the void's effect. The return counted on its own day, and its reversal on the sale's.
The recovery derives links again, but skips voided returns, and took any effect that follows its return for current.

An effect whose link differs from its return's is now undone and derived again. The first guess, a reversal that left before its return's correction, was wrong: a dump of the log showed both in the balance.

Test: `gateway.TestVoidOfAReturnFollowsItsLinkAfterLogDamage`.
