# Posted days stay gaps after a whole replay

- **Found by** the failover model, at seed 570 of 1,000.
- **State.** The seed passes again after later changes to that rule. Which one ended it is not traced.
- **Symptom.** No outbox is lost, but days 6 to 9, of which late postings join three, end as `gateway_replaced` gaps. No figure is wrong.
- **Cause.** Not traced. The seed passes before the commit "Let lanes prove only the days whose verdicts a replay repeats", and fails with it.
- **Test.** `recovery.TestWholeReplayEndsTheGapsOfAGroupOfPostedDays`
