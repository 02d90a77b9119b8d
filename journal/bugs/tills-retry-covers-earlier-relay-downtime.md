# Setting tills_retry ended the gaps of earlier relay downtimes

- **Found by** two independent testers (models).
- **Symptom.** A day with 60,000 of 80,000 cents became exact at the edit.
- **Cause.** Each claim applied the current setting to all saved downtimes.
- **Fix.** The outbox saves when it first saw the setting. Only downtimes that start later are covered.
- **Test.** `outbox.TestLaterTillsRetryCoversNoEarlierDowntime`
