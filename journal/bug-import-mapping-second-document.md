# Import: mapping second document

- **Found by** an independent tester (a model). Keys after `---` in a mapping were ignored.
- **Cause.** One YAML document was decoded.
- **Fix.** A second one is refused.
- **Cost.** None.
- **Test.** `internal/importer`: TestSecondDocumentOfAMappingIsRefused.
