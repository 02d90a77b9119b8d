# The fault checker raised false alarms at two races of cloned gateways

The checker's maintainer (a model) found both on new seeds, and a developer who did not write the changes reviewed them.

- **Seed 500, `protocol`:** The old gateway pushed between the new one's restore and its first push, so `diverged` was the right reply.
  The checker now accepts it after that recorded order only. Test: `TestDeltaFromRestoredVersionDivergesOnlyAfterALaterPush`.
- **Seed 513, `missing_sales`:** The clone pushed one more version after the checker had read its ack, and that version cannot hold the other disk's sales.
  The checker now reads the clone's last version after it is killed. With that version, the saved history has none of its 19 violations.
- **Tried and undone:** Stricter checks of the caveats for lost returns and negative refunds raised alarms on 8 of 8 seeds. One was the checker's mistake, and the others are not traced.
