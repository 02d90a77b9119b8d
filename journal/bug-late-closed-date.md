# A late `closed` date hid anonymous sales

- **Found by** the developers, who had listed it as a limit; an independent tester (a model) reproduced it.
- **Symptom.** 500 anonymous baskets were missing from an exact answer.
- **Cause.** The aggregator guessed that an open day after the date was empty unless a cell or a reserve had changed. Anonymous baskets change neither.
- **Fix.** The guess is gone. A gateway that has the date omits the empty days itself.
- **Cost.** A gateway that stopped within a late window, before it had the date or its upgrade, leaves one `unfinished` day to clear.
- **Open.** Another tester found that a gateway of bba488e therefore never finishes closing: it withholds its current day, with or without sales. Its summaries are equal in both cases, so dropping that day would hide the anonymous sales again. Upgrading it, or clearing that day once it is off, ends the flag.
- **Test.** `cases.TestAnonymousSalesAfterTheClosedDateKeepTheirDayOpen`, `cases.TestNothingIsExpectedAfterAClosedDateThatWasAppliedLate`; `cases.TestStoreWithAnEarlierGatewayFinishesClosing`, expected to fail
- **Later.** The marked test passes: a gateway of bba488e is refused by its [protocol version](protocol-version.md) until it is upgraded.
