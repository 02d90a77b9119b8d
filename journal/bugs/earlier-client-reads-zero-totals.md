# A Go client of 0.3.0 read absent totals as 0

**Found by** an independent reviewer (a model). It was then documented as a limit.

**Symptom.** On the store's machine, with a token that lacks the local suffix, its `GetTotals` returned `Recorded` and `Withheld` of 0, and no error.

**Cause.** The gateway omits both for such a caller, and that client has no check.

**Fix.** Such a caller gets 403 if it has Go's default `User-Agent`. The refusal names the directory of the local token. The client now has its own `User-Agent`.

**Failed attempt.** [A required parameter](client.md#reads-absent-totals-as-zero) also stopped every script that reads only `released`. Those see that a field is absent, so they are not refused now.

**Cost.** `GetReleasedTotals` and `verify` of 0.4.0 and 0.5.0 send the same bytes as that client, and decode them with the same types, so no reply serves one and fails the other.
They get the 403 too, on the gateway's machine or through a tunnel, until they are upgraded or have the local token. Callers on other machines are unaffected.

**Tests.** `server.TestEarlierGoClientWithAnEarlierTokenGetsNoZeroTotals`. The upgrade tests run each release's `verify` with and without the local tokens.
