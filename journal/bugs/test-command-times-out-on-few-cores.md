# The README's test command failed on 4 cores

**Found by** an independent tester (a model).

**Symptom.** Under `go test -count=1 ./...`, two packages passed Go's default limit of 10 minutes.

**Cause.** CI ran the tests with other flags than the README's, so nothing checked the README's command. That one also ran as many packages at once as there are cores, each with several processes for every test.

**Fix.** Both use `.ci/test`, which derives the parallelism and a package's time limit from the number of cores. On 32 cores its flags are those that CI had. No test changed.

**Test.** `.ci/run` calls it.
