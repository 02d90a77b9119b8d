# The race detector crashes in the watcher's tests

- **Found by** a developer (a model), in one of five complete runs of the package under `-race`.
- **Symptom.** `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`, with no test named.
- **Cause,** inferred from the runtime's source and [Go's issue 78156](https://github.com/golang/go/issues/78156). A `synctest` bubble has one race context for its timers. A timer that is already due runs on the goroutine that uses it, so two of them can use that context at once. The fixture called `time.After(0)` for every catalog, beside the lister's ticker.
- **Fix.** The fixture starts no timer without a delay, as the client's tests already do. The crash is too rare to show that this ends it.
- **Not done.** A retry of the package in CI, which could hide a real failure. Product code has a few timers that can be due at once too.
