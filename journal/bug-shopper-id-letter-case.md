# One id in two letter cases counted as two shoppers

- **Found by** the project's own docs, and confirmed on real processes by an independent tester (a model).
- **Symptom.** Five people, each as `LOYALTY-n` and `loyalty-n`, made an hourly cell of "10 shoppers".
- **Cause.** Only email addresses were lowered, since other ids can be case-sensitive. But merging two people only folds
  more.
- **Fix.** Every id is lowered. A spelling whose earlier hash the fold still holds counts as anonymous, now only until
  the fold drops it and not until the next restart.
- **Still open.** [Other ways for one person to count twice](bug-one-person-counts-as-several-shoppers.md).
- **Cost.** A second HMAC for an id with capitals. For about a day after the upgrade, repeat shoppers with such ids
  count as anonymous.
- **Test.** `gateway.TestShopperIDCountsOnceInAnyLetterCase`,
  `gateway.TestStoredSpellingCountsAgainOnceTheFoldHasDroppedIt`
