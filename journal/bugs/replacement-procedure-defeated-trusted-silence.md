# "Replace a machine" defeated `--trust-peer-silence`

**Found by** an independent tester (a model).

**Symptom.** After the procedure as written, the lost lane was missing and the correction window unverified, although the manual said that no totals were needed.

**Cause.** Its first step restarts the survivor's relay for the new tokens. The witness is in memory, and the restart breaks its chain of observations.

**Fix.** Only the procedure has changed. With the option, and unless the machine was stolen, the replacement now precedes the revocation. The tester's script flags no day in that order, and still does in the old one, for which the manual now asks for totals.

**Rejected.** Saving the witness across a short, clean restart. The option speaks of a running relay. While that is down, a silent peer can start, confirm sales and lose its disk, as in a rolling restart, and no evidence of it remains. That would trade a flag for a wrong answer. Limiting the loss to the survivor's downtime leaves the whole window unverified too.

**Remaining.** After a theft the revocation cannot wait, so those days need control totals. A relay that reloads its tokens would avoid that.

**Test.** `relay.TestTrustedSilenceCoversAReplacementThatPrecedesTheSurvivorsRestart` has both orders. It also passes without this change.
