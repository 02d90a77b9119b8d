# A feed that was cut off in a COPY blocked every other feed

**Found by** an independent tester (a model).

**Symptom.** The feed's machine lost power during `COPY FROM STDIN`. Its session kept the cursor's row, and the standby loaded and logged nothing for over 85 s; TCP keepalive would have taken two hours.

**Cause.** `idle_in_transaction_session_timeout` does not cover a session within a statement.

**Fix.** A waiting feed gets a lock timeout, logs it, and ends a feed's session that has been in one statement for a minute and received nothing for 5 s. `statement_timeout` and keepalives were not tried: PostgreSQL defers a cancellation while it reads COPY data, and a paused process still answers keepalives. An advisory lock marks feeds' transactions, so a restore under the same role is never ended.

**Tests.** `feed.TestStandbyEndsTheSessionOfAFeedThatIsCutOffInACopy`, `feed.TestLockOfAnotherProgramIsReportedAndKept`.
