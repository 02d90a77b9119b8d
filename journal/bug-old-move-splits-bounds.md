# The second release's category move split replicas' bounds

- **Found by** an independent tester (a model).
- **Symptom.** One node gave 612,543 and another 111,791 at one version.
- **Cause.** That release adds the category to an existing rest product, and stored sums assumed that no list gains an earlier category.
- **Fix.** Sums record each list's length, and are rebuilt if it no longer matches.
- **Cost.** The sums are rebuilt once at the upgrade.
- **Tried and rejected.** Refusing such a catalog: the output directory has committed it by then, and no later revision could be installed.
- **Test.** `sums.TestSumsAreOutdatedOnceAFoldedProductGainsAnEarlierCategory`
