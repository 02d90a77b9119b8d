# Import: a reused id ends a gap under `--no-id-check`

- **Found by** an independent tester (a model).
- **Symptom.** Another receipt with a rejected receipt's id, 8 hours later, ends its gap. So does a JSON line with an invalid line's id.
- **Cause.** Such a rejection is reported under the receipt's id, which the gateway resolves when any transaction has it.
- **Open.** No fix was tried. A remote importer cannot list rejections, so under another id a true correction would leave its gap. Comparing times at the gateway needs a new field in the request and in the stored rejections.
- **Test.** `importer.TestReusedNumberDoesNotEndAGapWithoutTheIDCheck`, expected to fail
- **Later.** The marked test passes: an import's gap [ends only on evidence](import-gaps-end-on-evidence.md).
