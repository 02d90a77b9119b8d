# After a restore with an older output directory, one category was reported as another

- **Found by** an independent tester (a model).
- **Symptom.** Kefir was reported as apples, exact, while `status` and `verify` passed.
- **Cause.** The older directory gave the lost categories other codes, under reused revisions. An aggregator compared only a gateway's revision number, and accepted codes that it lacked.
- **Fix.** `hello` carries the count and a digest of the gateway's product ids. An aggregator takes no request unless its own products begin with those. The manual says how to repeat the codes.
- **Cost.** Two optional fields. A gateway with a new category cannot use a replica that lacks it yet. Gateways of earlier releases are not checked. The digest omits the members of folded products, which grow with revisions.
- **Tried and rejected.** A check at the gateway: it gets no catalog of a lower or equal revision, and its first push precedes the welcome.
- **Test.** `cases.TestGatewayWithOtherCategoryCodesIsRefused`; `cases.TestEarlierGatewayWithOtherCategoryCodesIsRefused`, expected to fail
