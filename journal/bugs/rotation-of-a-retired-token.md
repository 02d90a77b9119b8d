# Rotation left a stolen bundle's analyst token valid

- **Found by** an independent tester (a model).
- **Symptom.** With `shared` retired, deleting `analyst.token` and running `init` succeeded. The old token worked, and the new one did not.
- **Cause.** The file's token is then the catalog's `chain-dir`, which only an edit can revoke.
- **Fix.** `init` fails while the catalog does not list the file's token, and names `revoke-token chain-dir`.
- **Rejected.** Refusing before any write. The operator has deleted `operator.token` too, so `revoke-token` could not run until the aggregators have the new bundles.
- **Test.** `bundle.TestInitFailsIfANewAnalystTokenReplacesNone`
