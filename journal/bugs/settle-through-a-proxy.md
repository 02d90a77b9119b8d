# The operator's token forced a release through a TCP proxy

- **Found by** an independent tester (a model).
- **Symptom.** At a gateway that ran inside the output directory, a settle through a proxy changed a day's total by one basket.
- **Cause.** That gateway accepted a forced settle without the local suffix, so that trial scripts could use the bundle's token.
- **Fix.** The exception is gone. Such a script gets 403, which names the data directory with the local token. `storesum settle` finds it by itself, from 0.4.0 on; I had missed that the upgrade test settles with earlier ones. The release after 24 idle hours stays, since totals must reconcile, and no caller can bring it forward.
- **Rejected.** Comparing the `Host` header with the listener, which the caller can forge.
- **Test.** `cases.TestOperatorBehindATCPProxyListsNoReceiptsOfAGatewayInTheOutputDirectory`
