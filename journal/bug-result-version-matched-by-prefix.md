# A request for result version 21 got version 2

- **Found by** an independent tester (a model).
- **Cause.** The `Accept` header was searched for the media type as a substring.
- **Fix.** Whole media types are compared.
- **Test.** `analyst.TestResultVersionMustMatchAsAWhole`
