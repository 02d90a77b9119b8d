# A missing lane kept raw data without bound

- **Found by** a reviewer (a model), before the release, as a regression of [another fix](retention-outruns-a-missing-lane.md).
- **Symptom.** While a listed lane was silent, a gateway deleted no raw transaction, and the privacy page had gained that exception.
- **Cause.** The deletion's window ended where the lane's claims did.
- **Fix.** The deletion follows the gateway's clock again, and a refund that arrives too late flags the deleted days.
- **Considered and rejected.** Waiting for at most one more window: it doubles the promised retention, and still needs the flag.
- **Test.** `gateway.TestMissingLaneDelaysNoDeletion`. It and the tests of the flag replace two that required the wait.
