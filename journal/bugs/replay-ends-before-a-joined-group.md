# A replay stopped two days short of what a flag needed

The failover model found it with seed 318: days 13 to 17, which postings had joined, stayed unverified after a takeover on day 27, although the outboxes had every transaction.

The store had been offline for four days, so day 17 could still have changed. The group's flag ends only if the replay has the window before day 13. The replay began on day 11, and the outboxes kept day 7 on.

A replay now begins three windows and six days back instead of four, which leaves two of the outbox's eight days as a margin. A longer chain of postings, or a longer outage, still needs the journals.

Test: `recovery.TestRandomFailoversKeepEveryProperty`, seed 318.
