# The planted error of a category's move depended on a few early answers

- **Found by** `TestPromisesHoldUnderFaults`, seed 1, on a loaded machine. The run itself had no violation.
- **Symptom.** The checker reported nothing for the planted error "answer ignores a category's move".
- **Cause.** It relabelled only the sampled answers before the move, which comes seconds after the start. In another history of seed 1 those were 33, of which 7 showed the move. The failed run saved no history, so that it had none is inferred.
- **Fix.** The answers between the move and the next edit get the first revision too. The two catalogs differ only by the move. That other history then has 146 `answer` violations.
- **Cost.** The planted error is in more answers, and so is easier to detect.
- **Test.** `checker.TestPromisesHoldUnderFaults/PlantedErrorsAreDetected`
