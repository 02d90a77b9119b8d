# Retention in comparisons

A store that stays offline keeps a day open, and that day is compared by hour. Each replica expires hours at its own checkpoint, so the answer
at one version differed between replicas and over time. The query now carries a time, and no pair uses hours that any replica may have expired by then.

The chain's time would be the natural choice, but reading it before the scan can cost a round trip for every comparison. Storage expires by the
earlier of the median and its clock, so the coordinator's clock is never too early. The first version used only that, and failed the test, whose
manual clock stands in 1970. A clock that has not reached the range is now replaced by the chain's time.

The margin for other replicas' clocks is at least 45 minutes. A margin of a day would leave the comparisons after such a pair unprepared for that day.
