# A remote settle lets the idle release publish a basket of the late window

- **Found by** an independent tester (a model).
- **Symptom.** A remote settle at 22:10, one upload at 01:10, and a day without trading: the day's total rose by that basket alone. Without the settle, it left with the day's reserve.
- **Cause.** A settle or a close ends the late window, so the reserve leaves at midnight. The late sale has nothing to join, and the [idle release](remote-settle-of-an-idle-store.md#the-idle-release-stays) forces it. The claim that a remote settle releases nothing that the timed runs would not was wrong.
- **Fix.** The idle release forces no sale that arrived in the late window of a day that had closed early. It waits for the next close with `k` shoppers, or for a local settle. A remote settle also no longer closes the current day at its end, so the tester's basket leaves with the reserve.
- **Cost.** If the store then stops trading, that day stays under `withholding` until a settle at the store. After a remote settle, the current day is complete in the morning and not at midnight. The fold snapshot has a new flag, and version 6.
- **Tests.** `gateway.TestRemoteSettleLeavesNoLateBasketToTheIdleRelease`, `gateway.TestIdleReleaseWithholdsASaleThatFollowsAnEarlyClose`. `privacy.TestPropertiesHoldOnRandomHistories` now checks the rule, and fails at seed 87 without it.

## The first argument against a fix

A close after the last sale, and a close before one more upload, are the same input when the reserve must leave. Once it has, the exact total shows the upload. So the first author built none of these:

| Option | Objection | A second developer (a model) |
|---|---|---|
| A remote settle keeps the late window | A till's close ends the window too, so the disclosure would stay. | Built for the current day, whose early close no caller needs. |
| No remote caller ends the window | A day that its till has closed would be withheld until the morning. | It stands. |
| The idle release skips such a sale | A store that stops trading would never reconcile. | Built. The total need not be exact before a local settle: a [last day of under `k` buyers](remote-settle-of-an-idle-store.md) waits for one too, under the same flag. |

The rule is the same after a local close, which avoids a second list of closed days. The flag is saved with the sale, since a downtime extends the window, and is forgotten later.
A sale that arrives after the late window is still [forced by the idle release](remote-settle-of-an-idle-store.md#the-idle-release-stays), whatever any caller does.
