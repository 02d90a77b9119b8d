# Import: rejection omits later day

- **Found by** an independent tester (a model). Two receipts with one id were rejected, and only the first one's day was
  a gap.
- **Cause.** A rejection kept only its earliest time.
- **Fix.** It keeps each time that can be another receipt or day, and each needs its own correction.
- **Cost.** None.
- **Test.** `internal/importer`: TestReusedNumberMakesBothDaysGaps.
