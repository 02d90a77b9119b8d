# A list flag kept only its first line

An independent tester (a model) found it. `--store "$(cat stores.txt)"` gave one store's total as complete, and `--compare-days 010` compared with 8 days earlier.

- **Cause:** pflag reads one CSV record of a list, and detects the base of an integer.
- **Fix:** Query flags and export parameters read every record, and only decimal integers.
- **Cost:** None.
- **Test:** `TestListKeepsEveryLine`, `TestNumbersAreDecimal`
