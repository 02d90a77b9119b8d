# A newer bundle stopped a start on a full disk

- **Found by** an independent tester (a model). The gateway exited with 1.
- **Cause.** The newer catalog could not be saved.
- **Fix.** The gateway keeps its saved catalog, and receives the newer one when it has space.
- **Cost.** None.
- **Test.** `catalogfile.TestLoadOrKeepReturnsTheSavedCatalogIfTheNewerOneCannotBeSaved`
