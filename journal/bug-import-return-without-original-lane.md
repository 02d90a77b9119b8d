# Import: a return without its original's lane lost its link

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** The refund counted on its own day.
- **Cause.** Only a void required the lane.
- **Fix.** Each row that names an original does.
- **Cost.** That rejection.
- **Test.** `importer.TestReturnWithoutItsOriginalsLaneIsRejected`
