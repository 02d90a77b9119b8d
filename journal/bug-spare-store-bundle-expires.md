# The output directory's bundle of a self-renewing store expired

- **Found by** an independent tester (a model), from reading, and reproduced on real processes.
- **Symptom.** After 2 years `cluster renew` said that no certificate expires, and left an expired one in that bundle. An operator who
  copied it to the store, as the manual advises after a change of all addresses, would replace the store's valid certificate.
- **Cause.** For such a store the command looked only at the certificate that the gateway reported.
- **Fix.** It renews the unused copy too, and asks for no copying. The manual's procedure now renews first, since the copy can expire between two runs.
- **Cost.** One more serial for each store every 2 years, which a revocation then lists.
- **Test.** `operator.TestRenewKeepsTheBundleOfASelfRenewingStoreValid`
