# The dashboard's ID token outlived its sign-out

- **Found by** an independent tester (a model).
- **Symptom.** If the provider added `api_audience` to ID tokens, the `id_token_hint` of the sign-out URL could query sales.
- **Cause.** The verifier only asks whether `aud` contains the audience.
- **Fix.** A token with the dashboard's client in `aud` and a nonce is refused. Every ID token of a sign-in has both.
- **Rejected.** Requiring the type `at+jwt`, which many providers do not set. Refusing by `aud` alone, which would refuse access tokens that list both.
- **Test.** `access.TestIDTokenOfASignInIsNoAccessToken`
