# Voiding a receipt of many parts took quadratic time

An independent tester (a model) voided a receipt of 80,000 parts, which blocked all tills for 13.5 s. A quarter of that took 0.5 s.

Each cancellation moved all later pending sales, and scanned the pending refunds.

Cancellations are now collected, and removed in one pass before the lists are next read. The same two batches took 1.49 s and 0.43 s of processor time on a busy machine.

Test: `privacy.TestCancellationsTakeLinearTime`.
