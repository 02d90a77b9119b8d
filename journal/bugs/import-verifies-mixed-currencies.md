# Imports in different currencies became exact

**Found by** an independent tester (a model).

**Symptom.** The chain file had no currency. Two stores imported USD and JPY, and then sent `--totals` without files. Their sum was exact.

**Cause.** Only a run that had both the files and the evidence was refused, and the currency of JSON Lines was not read.

**Fix.** Any import that names a currency is refused while the chain file has none. Such a chain must add the key at the upgrade.

**Tests.** `importer.TestNamedCurrencyIsRefusedInAChainWithoutOne`.
