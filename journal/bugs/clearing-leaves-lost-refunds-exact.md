# Clearing a dead gateway's days left the sale days of its lost refunds exact

- **Found by** an independent tester (a model).
- **Symptom.** 15 confirmed returns were lost with the disk. Their sale day was exact for good, with 0 of 15,000 cents of refunds.
- **Cause.** A clearing in the catalog marked only its own days. A replacement gateway would have marked the correction window.
- **Fix.** If it accepts unreleased days, or withheld days beside pending returns, the aggregators mark two correction windows before them as unverified: a void can reverse a return of an earlier sale. Caveats are now read from the adjusted summary.
- **A fault of that fix.** The mark first ran to the end of the clearing, past a closed date. `cases.TestStoreUnpluggedOnItsLastDayIsFinishedFromTheCentre` showed it.
- **Cost.** Those days stay unverified until a gateway syncs for the store again. A closed store that has released its last day, and withholds only sales, gets no mark.
- **Test.** `clearing.TestClearedUnreleasedDaysLeaveTheRevisableDaysUnverified`
