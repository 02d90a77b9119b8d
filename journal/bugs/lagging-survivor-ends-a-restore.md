# A lagging survivor ended the refusal after a restore

- **Found by** a developer (a model), by reading, and reproduced in the simulation. No release had it.
- **Symptom.** One replica runs behind a partition and misses the last ack. The other two are restored. All three then answered the survivor's version with no flag, if there had been ten majority losses since the backup.
- **Cause.** A replica with a loss's promise no longer counts as empty once a ready member has a state of an epoch just above it, since it has then only missed the end of that loss. That rule also took a restore's promise. Ten losses of 3,001 epochs reach a restore's 30,000.
- **Wrong guess.** That it needs ten losses. A second restore under the same signed catalog repeats the first one's promise, and needs none.
- **Fix.** The rule takes only a promise that is less than a restore's margin above the state.
- **Cost.** A restored replica that was down while the gateway returned counts as empty. Beside another empty disk, the store waits for its gateway. Its disk equals that of a replica that was restored again.
- **Test.** `simulation.TestLaggingSurvivorEndsNoRestore`.
