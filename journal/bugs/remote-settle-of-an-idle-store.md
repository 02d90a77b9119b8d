# A remote settle of an idle store published one basket

- **Found by** an author of the fixes of 0.6.0 (a model), while checking the claim that no remote caller can force a release.
- **Symptom.** A store's last day had one basket. Its idle release kept that day withheld, since the day had no released sales. A remote settle then booked the basket on the day before, whose total rose by it.
- **Cause.** A remote settle of an idle store was a full settle, on the assumption that the idle release had disclosed as much already.
- **Fix.** A remote settle only closes the ended days, always.
- **Considered.** Letting the idle release book such a day too. No caller would then matter, but every lone basket before a long closure would be published.
- **Cost.** A last day of under `k` buyers stays under `withholding` until the store trades again, or until a settle at the store.
- **Tests.** `gateway.TestRemoteSettleOfAnIdleStoreForcesNothing`. `e2e.TestRemoteSettleForcesNothingWhileTheStoreTrades` required the old rule; it now requires that only the local settle releases those baskets.

## The idle release stays

Take a quiet store whose totals equal the central ones, and add one late sale. Once it is quiet again, the totals must be equal, and so differ from the earlier ones by that sale, in whatever cell it is put.
The store cannot tell a long weekend from its last day. A longer timeout only moves the case. `gateway.TestQuietStoreRevealsNoTotalOfFewShoppers` pins that the sale has no hour or category.

A remote caller can delay the idle release, by posting, and cannot bring it forward. Nor can it [add a late sale to what that release shows](early-close-exposes-a-late-basket.md). The operator can make a store refuse sales for a day, with a `closed` date, and so make it idle.
That needs the root key, leaves a gap, and shows less than the nine invented shoppers that a till's token can post, so nothing was built against it.
