# A gateway refuses the input that it used to ignore

- **Problem.** An evaluation by a model called `/v1/totals?from=DAY&to=DAY` and got the totals of all time. It also sent `"currency":"EUR"` to a chain in dollars, and the amounts were added.
- **Parameters.** Each route lists its query parameters, and any other, or a repeat, gets 400. The health and metrics endpoints accept any, since probes add their own.
- **Rejected: totals of a range.** Recorded totals are by the day of the transaction, and released ones by the day of the posting, so `recorded = released + withheld` would not hold for a range. `/v1/cells` has the released figures by day.
- **Currency.** A line in another currency than the chain's is treated as malformed. Keeping its content, as for other rejections, was rejected: the saved copy has no currency, so a resubmission would record it. A chain without `currency` ignores the field, whatever its JSON type, as before.
- **Tests.** `server.TestIgnoredQueryParameterIsRefused`, `gateway.TestTransactionInAnotherCurrencyIsRejected`
