# After a restore with an older output directory, one category was reported as another

- **Found by** an independent tester (a model).
- **Symptom.** Kefir was reported as apples, exact, while `status` and `verify` passed.
- **Cause.** The older directory gave the lost categories other codes, under reused revisions. An aggregator compared only a gateway's revision number, and accepted codes that it lacked.
- **Fix.** `hello` carries the count and a digest of the gateway's product ids. An aggregator takes no request unless its own products begin with those. The manual says how to repeat the codes.
- **Cost.** Two optional fields. A gateway with a new category cannot use a replica that lacks it yet. Gateways of earlier releases are not checked. The digest omits the members of folded products, which grow with revisions.
- **Tried and rejected.** A check at the gateway: it gets no catalog of a lower or equal revision, and its first push precedes the welcome.
- **Open.** Another tester found three more effects of a reused revision, late in the work. No fix is built.
  - Moves in another order give a folded product other members under an equal digest. Hashing the members below the product's own code would show it. But the compilers of 7c8327c and c96d0c9 added moved categories to such a product,
    so a gateway with one of their older catalogs would be refused for good. `chain.TestProductDigestsTellFoldedProductsApart`
  - A gateway with a higher revision syncs, and takes no later edit. `cluster apply` could continue above the highest revision that a gateway reports. `cases.TestGatewayThatIsAheadOfAnOlderOutputDirectoryGetsItsEdits`
  - A lost move that is not repeated keeps every gateway refused. `cases.TestGatewaySyncsAfterALostMoveOfACategory`
- **Test.** `cases.TestGatewayWithOtherCategoryCodesIsRefused`; `cases.TestEarlierGatewayWithOtherCategoryCodesIsRefused`, expected to fail
