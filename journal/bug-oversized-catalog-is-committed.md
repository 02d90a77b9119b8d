# `cluster apply` committed a catalog that no command could read

- **Found by** an independent tester (a model).
- **Symptom.** With 2,400 stores and 440 chain-wide closures, every later command failed, `revoke` and `backup` included.
- **Cause.** Only the decoder had the limits on size and list entries.
- **Fix.** A commit decodes what it is about to write, and changes nothing if that fails.
- **Cost.** One more decoding for each revision.
- **Test.** `pki.TestCatalogThatNoReaderAcceptsIsNotCommitted`
