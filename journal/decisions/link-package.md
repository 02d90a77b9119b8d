# The links of voids and returns are a package

- **Problem.** The rules that tie a void or return to its original were methods of the gateway's `engine`. They could reach all its state, and a test of them needed a disk, a clock and a fold.
- **Chosen.** `internal/gateway/link` has the record type, the index keys and those rules. It sees the store through one interface of eight methods, and keeps no state. The move was mechanical, and changed no format.
- **Rejected, by reading.** Moving only the pure predicates would have left the invariant, and nearly every method, in `engine`. A second record type for the package would need a conversion at each lookup. A function from a receipt's records to a list of new ones does not work, since each appended record gets a sequence that the next one refers to, and the fold can turn a cancellation into a refund.
- **Left in the engine.** The checks that reject a void or a reused id, since they read the rejected list.
- **Test.** `link.TestEffectsDoNotDependOnArrivalOrderOrBatches` runs 11 cases in 100 random orders each, in 0.1 s.
