# A peer that could not send bulk data blocked a store

- **Found by** an independent tester (a model).
- **Symptom.** No ack after 75 s from the healthy majority.
- **Cause.** A rewind, and likewise a grant, waited without limit for a peer that was ahead.
- **Fix.** After 3 s without a new state the push is rewound, and a claim counts only the voters that are not ahead.
- **Cost.** A gateway may resend what a slow repair was about to deliver.
- **Test.** `replica.TestPushIsRewoundIfRepairDoesNotArrive`, `replica.TestClaimIsGrantedWithoutVoterWhoseRepairDoesNotArrive`
