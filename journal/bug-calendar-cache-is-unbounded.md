# Two queries added 1 GB to the cache of calendars

- **Found by** an independent tester (a model).
- **Symptom.** With `compare_days` of decades and 20 time zones, the resident set went from 56 to 1,291 MiB, and stayed.
- **Cause.** Each calendar kept 1.2 KB for every day that was ever asked for, even if only its slots were needed.
- **Fix.** Slots are computed without that entry, and all calendars share a bound of 64 MiB, at which they are emptied.
- **Cost.** Past the bound, days are computed again.
- **Test.** `layout.TestCalendarsShareOneBoundedCache`
