# Import: a retired category hid the name of its successor

- **Found by** an independent tester (a model).
- **Symptom.** After an id was changed, its name counted under `unknown`.
- **Cause.** The name matched two categories.
- **Fix.** A current category comes first.
- **Cost.** None.
- **Test.** `importer.TestNameOfARetiredCategoryMatchesItsSuccessor`
