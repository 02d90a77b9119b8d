# A busy gateway never left a silent aggregator

- **Found by** an existing test, shortly after gateways began to wait for the catalog before a push. No release had it.
- **Symptom.** A gateway's hello was lost in a partition. It stayed on that connection for as long as it kept releasing versions.
- **Cause.** Without a request, each new version woke the connection's loop, which restarted the timeout.
- **Fix.** New versions wake the loop only if a request could follow.
- **Wrong guess.** The confirmation of each request was blamed, since its refusal was the gateway's last error.
- **Test.** `cases.TestPartitionLongerThanReplaceAfterLosesNothing`
