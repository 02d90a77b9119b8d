# Gateway: utc offset 24 fails batch

- **Found by** an independent tester (a model). A rejected line with the offset +24:00 failed its batch with 503 at
  every retry.
- **Cause.** `time.Parse` accepts that offset, and `MarshalJSON` does not.
- **Fix.** The line is `invalid`, as RFC 3339 has it.
- **Cost.** None.
- **Test.** `internal/gateway`: TestOffsetOf24HoursIsInvalid.
