# Gateway: void of conflict cancels other sale

- **Found by** a model that reviewed the fix of bug-resubmitted-conflict-counts-twice.md. When a till reused an id, the
  void of the second sale refunded the first, on an exact day.
- **Cause.** The void's `original_id` found only the id's first owner.
- **Fix.** A void that follows a conflict with its `original_id` is a conflict too. Its resubmission voids the renamed
  sale. A return still means the first owner.
- **Cost.** One index lookup a void.
- **Test.** `internal/gateway`: TestVoidOfAConflictSparesTheFirstOwnerOfItsID.
