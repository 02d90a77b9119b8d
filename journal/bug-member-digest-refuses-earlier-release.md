# A changed product digest stopped sync with the previous release

- **Found by** the developers (models), by reading, before the change was released. Gateways were refused with `other category codes` whenever one side was of commit 2bed0dd.
- **Cause:** The members of folded products were added to `product_digest` while that field was unreleased. The commit before that change was then released.
- **Fix:** `product_digest` covers the ids again, and the members have their own field, which is compared if it is present.
- **Cost:** 10 bytes in a hello. With a node of 2bed0dd on either side, only the gateway's check of a newer catalog compares the members.
- **Test:** `cases.TestGatewaySyncsWhenOneSideHasNoMemberDigest`, `cases.TestGatewayWithOtherMembersIsRefused`, and `test/upgrade`, which now includes 2bed0dd.
