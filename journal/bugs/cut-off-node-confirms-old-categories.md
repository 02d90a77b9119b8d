# A cut-off aggregator confirmed an old catalog to its gateways

- **Found by** an independent tester (a model).
- **Symptom.** A category was added and sold while a gateway stayed connected to a node that was cut off, or had a full disk. Its sales were an exact 0, for good.
- **Cause.** The gateway takes two hello responses as proof that no newer catalog exists, and the node sent them with no quorum.
- **Fix.** The node confirms the catalog of each response before it sends the next, and otherwise ends the stream. See [the decision](../decisions/catalog-confirmation.md).
- **Rejected.** A new field in the response, which gateways of 0.5.0 would ignore.
- **Test.** `links.TestCutOffAggregatorConfirmsNoCatalogToAGateway`
