# Voids in any order

## Problem

A void refunded its whole sale even after a partial return, doubled a return, and left the return part of an exchange. Each result also depended on the order of arrival.

## Options

| Option | Result |
|---|---|
| Reject what arrives out of order | Right totals only after an operator resubmits. |
| A rule for each pair of arrivals | Four transactions have 24 orders, and each rule must also survive a crash between its records. Not built. |
| Compute the void's due effect from the log; if it differs, append an undo and the new effect (chosen) | One idempotent function, which a retry runs again. |

An undo of a cancellation is a copy of the sale. Without it, "sale, void, return" gave zeros and "sale, return, void" a full refund. A return belongs before the void if its
time is not later; a later one stays a separate refund, as documented. An exchange is the parts `ID`, `ID/2` with one time, which imports already used, so old logs need no new field.

Ten cases pass in all their orders: in one batch, with a restart or a settle between transactions, and with the batch cut by a crash. Rereading found one bug that
they missed: after any restore, every void of a return was quarantined.

Returns are indexed under their sale's id, at most 256 each, because a constant `original_id` would make the probing table quadratic.
