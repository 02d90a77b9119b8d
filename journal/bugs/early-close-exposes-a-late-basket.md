# A remote settle lets the idle release publish a basket of the late window

- **Found by** an independent tester (a model). It is open.
- **Symptom.** A remote settle at 22:10, one upload at 01:10, and a day without trading: the day's total rose by that basket alone. Without the settle, it left with the day's reserve.
- **Cause.** A settle or a close ends the late window, so the reserve leaves at midnight. The late sale has nothing to join, and the [idle release](remote-settle-of-an-idle-store.md#the-idle-release-stays) forces it. The claim that a remote settle releases nothing that the timed runs would not was wrong.
- **Test.** `gateway.TestRemoteSettleLeavesNoLateBasketToTheIdleRelease`, marked as expected to fail.

None of these options was built:

| Option | Objection |
|---|---|
| A remote settle keeps the late window | A till's close ends the window too, with a token that more people hold, so the disclosure would stay. |
| No remote caller ends the window | A day that its till has closed would be withheld until the morning, which is what a close exists to prevent. |
| The idle release skips such a sale | A store that stops trading would never reconcile. |

A close after the last sale, and a close before one more upload, are the same input when the reserve must leave. Once it has, the exact total shows the upload.
