# Unmarked ids of 0.5.0 hide a refund from an upgraded gateway

- **Found by** a developer (a model), by reading the code. A test reproduced it.
- **Symptom.** A till's refund of a sale that an import of 0.5.0 sent across the gateway's upgrade flags nothing. Neither does the refund by a watcher of 0.5.0 of a till's sale. Both tests pass with marked lines.
- **Cause.** That import has passed [the refused request](old-importer-hid-a-refund.md), and its batches look like a till's. `selectOriginDays` does not count a till as another origin of `originOldOutbox`.
- **Not fixed.** No change was tried. The lines of an old outbox can be that same till's, so a flag would follow each of its unknown originals. The changelog now says to end imports before the upgrade.
- **Test,** expected to fail. `gateway.TestRefundFlagsTheDayOfAnOldImportThatSpansTheUpgrade`, `gateway.TestRefundOfAnOldWatcherFlagsTheDayOfATillsSale`.
- **Since 0.7.0** such days are [flagged by rule](../decisions/only-one-release-back.md), and no test of this is marked.
