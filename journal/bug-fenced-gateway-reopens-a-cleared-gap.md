# The manual did not say to stop a fenced gateway before a clearing

- **Found by** an independent tester (a model). `clear-gaps` succeeded, and the `second_gateway` gap returned.
- **Cause.** By reading, a connected fenced gateway repeats its report at each new version.
- **Fix.** The manual names the step. The behaviour is unchanged, and has no test.
