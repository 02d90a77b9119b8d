# Imports in different currencies became exact

**Found by** an independent tester (a model).

**Symptom.** The chain file had no currency. Two stores imported USD and JPY, and then sent `--totals` without files. Their sum was exact.

**Cause.** Only a run that had both the files and the evidence was refused, and the currency of JSON Lines was not read.

**Fix.** The import names its currencies in its mark, and the gateway keeps those days unverified until the chain file names the same. No totals end that, whoever sends them.

**Failed attempt.** Refusing every import that names a currency. Each Square export has `$`, so the nightly imports that 0.5.0 documents stopped at the upgrade; seven earlier reproductions showed it.

**What remains.** Days that 0.5.0 imported have no such mark.

**Tests.** `importer.TestNamedCurrencyIsNeverExactInAChainWithoutOne`, `gateway.TestImportedCurrencyIsVerifiedOnlyUnderTheSameChainCurrency`.
