# After a restore with an older output directory, one category was reported as another (partly open)

- **Found by** two independent testers (models).
- **Symptom.** Kefir was reported as apples, exact, while `status` and `verify` passed. Moves in another order reported one department's sales under another.
  A gateway that was ahead took no edit, so a new category was an exact 0.
- **Cause.** The older directory reused revisions and codes, and both sides compared only revision numbers.
- **Fix.**
  - `hello` carries the count of the gateway's products, a digest of their ids, and one of the members that each folded one had when its code was allocated. An aggregator refuses each request unless its own products match.
  - While a store is restored or lost, or a gateway has reported a higher revision than the directory's, the next revision is the Unix time in milliseconds.
    Every gateway then receives that catalog and checks its codes, and a push of a skipped revision is refused. That covers earlier releases, which send no digest.
  - A gateway with a higher revision is refused until then, if its store is restored or has no state.
  - A gateway requires only the codes that its data uses. Otherwise the jump would cut it off at once for a lost region, shard move or revocation. It keeps recording beside a bundle with other codes.
- **Cost.** Three optional fields in `hello`, and two in the status. Revisions have 13 digits after such an edit. A gateway with a new category cannot use a replica that lacks it yet.
- **Tried and rejected.**
  - Only a check at the gateway: it gets no catalog of a lower or equal revision, and its first push precedes the welcome.
  - Ending the stream at a wrong digest. The compilers of 7c8327c and c96d0c9 added moved categories to a folded product, so a gateway with one of their older catalogs must still receive the newer one.
  - Continuing above the highest reported revision: offline gateways report none, and one false report could exhaust the numbers.
- **Open.**
  - With no backup, no bundle's record of the stores and no gateway connected, the chain equals a new one, and its next revision may be one that a gateway has. The digest then protects only the products, and only of current gateways.
    `cases.TestGatewayWithAReusedRevisionIsRefusedUntilApply`
  - A lost move that is not repeated keeps every gateway from syncing. Its cells use folded products that only the gateways' catalogs define. Those have no signature, so adopting one would let
    one store define codes for the chain, and cut off the others. No such fix was built; the operator repeats the move. `cases.TestGatewaySyncsAfterALostMoveOfACategory`
  - A third tester found that lost stores must be added again in their original order too, which the manual now says.
  - That tester also found that earlier releases allocate no code when a category is [listed again](bug-offline-store-new-category.md), so repeating their edits shifts later codes. The allocation stays, since it ends a silent wrong answer and this stall is reported. `cases.TestRepeatedRelistingOfAnEarlierReleaseKeepsTheProductCodes`
- **Test.** `cases.TestGatewayWithOtherCategoryCodesIsRefused`, `cases.TestEarlierGatewayWithOtherCategoryCodesIsRefused`, `cases.TestGatewayThatIsAheadOfAnOlderOutputDirectoryGetsItsEdits`,
  `cases.TestGatewayThatIsAheadOfEmptyAggregatorsIsRefusedUntilApply`, `cases.TestInstalledBundlesKeepARevisionFromBeingReused`, `cases.TestGatewaySyncsAfterALostRegion`, `chain.TestProductDigestsTellFoldedProductsApart`
- **Later.** [A redesign](signed-catalog.md) replaced these rules, and the tests above lost their expected failures.
