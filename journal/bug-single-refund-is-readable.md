# A single refund's amount can be read (open)

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** A day's only return is that day's `refund_cents`. In a batch of ten returners, most revise different
  cells, so subtracting two versions gives single amounts.
- **Why no fix is known.** A day's refunds must equal the store's, and a late return must revise its old cell. With one
  returner in that day or cell, the figure or its change is that refund. So the exact total of a day forces the
  disclosure. The category and hour are a choice, made because analysts watch returns by both, and `refund_detail: day`
  removes them.
- **Considered.** Waiting for ten returners in a cell leaves ordinary days inexact for good. Merging the refund into a
  cell with sales changes nothing, since refunds are a measure of their own.
- **Test.** `gateway.TestSingleRefundIsNotReadable` is expected to fail.
