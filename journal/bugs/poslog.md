# Bugs: POSLog import

## Abandoned return voids sale

**POSLog: an abandoned return voided its sale.**

- **Found by** an independent reviewer (a model).
- **Symptom.** A `Voided` transaction of type `Return`, with a link and no item yet, cancelled the linked sale.
- **Cause.** [An earlier fix](#void-link-without-reason) took each voided transaction with a link and no items for a void.
- **Fix.** With the type of a return and no `ReasonCode`, it is rejected.
- **Cost.** That rejection.
- **Test.** `importer.TestAbandonedPOSLogReturnVoidsNothing`

## Adds refunded tax line

**POSLog: the refunded tax of an exchange was added to the sold one.**

- **Found by** an independent tester (a model).
- **Symptom.** Both sides lost too much VAT.
- **Cause.** Tax lines were summed without their `TypeCode`.
- **Fix.** `Refund` negates a line. The items' signed taxes also count if their magnitudes sum to the stated tax.
- **Cost.** None.
- **Test.** `importer.TestPOSLogRefundedTaxLineOfAnExchange`

## Cancelled number

**Import: a cancelled POSLog transaction rejects a later sale.**

- **Found by** an independent tester (a model). The till had reused its number. The cancellation also ended the gap of that sale's rejection.
- **Cause.** Copies were compared by id alone.
- **Fix.** A cancellation before a sale is neither its copy nor its correction.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestPOSLogCancellationLeavesItsNumberToALaterSale.

## Documents counted as sales

- **Found by** an independent tester (a model). Dispatch dockets, and refunds with `Sale` lines, counted as sales. So
  did overrings, reprints and held lines, and an extension element replaced the standard's amount.
- **Cause.** These attributes, and namespaces, were not read.
- **Fix.** Each is rejected until `types` maps it. An extension after its standard namesake is skipped.
- **Cost.** A till with its own `TypeCode` or `Action` values needs `types`.
- **Test.** `internal/importer`: TestPOSLogDocumentsThatAreNoPlainSales, TestPOSLogReturnTypeWithSaleLines,
  TestPOSLogExtensionDoesNotOverrideAnElement.

## Empty store counts everywhere

- **Found by** an independent tester (a model). A transaction with no store counted at every store that imported the
  file.
- **Cause.** It was never matched with `stores`.
- **Fix.** It follows the mapping of `""`, or is rejected if others name a store.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestPOSLogEmptyStoreIsNotEveryStore.

## Exchange flips tax sign

- **Found by** an independent tester (a model). An exchange with a negative total and a positive VAT had wrong amounts
  on both sides.
- **Cause.** The tax was given the total's sign.
- **Fix.** It keeps the sign of the items' taxes. A tax that cannot be one rate of both sides rejects the exchange, in
  CSV too.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestIncludedTaxOfAnExchange.

## Flag elements ignored

**POSLog: flags were read in only one of their forms.**

- **Found by** an independent tester (a model).
- **Symptom.** A transaction with `<SuspendFlag>` or `<DeleteFlag>` as an element, or with a `VoidFlag`, counted as a sale.
- **Cause.** Each level of a transaction had its own list of flags and forms.
- **Fix.** One type holds every flag in both forms, for all levels. A transaction's `VoidFlag` means the status `Voided`.
- **Cost.** None.
- **Test.** `importer.TestPOSLogFlagsAreReadAsAttributesAndElements`

## Flag value fails file

**POSLog: a flag with `Y` or `N` failed the whole file.**

- **Found by** an independent tester (a model).
- **Symptom.** A file with `VoidFlag="N"` on a transaction was refused with a `strconv.ParseBool` error. Commit da09e67 had imported it.
- **Cause.** Flags were decoded as Go booleans, and a decoding error stops the import. [Reading every flag at every level](#flag-elements-ignored) extended that to attributes that had been ignored.
- **Fix.** Every POSLog boolean, also those for tax, weight and rewards, takes the values of a CSV flag. An unknown value rejects its transaction and names the flag.
- **Cost.** A decoded line holds its flags as strings.
- **Test.** `importer.TestPOSLogFlagsAcceptYesAndNo`, `importer.TestPOSLogTaxAndWeightFlagsAcceptYesAndNo`, `importer.TestUnknownPOSLogFlagValueRejectsOnlyItsTransaction`

## Ignores return link in header

- **Found by** an independent tester (a model). A return whose link was in the header was booked on its own day.
- **Cause.** Only the retail part was searched.
- **Fix.** Returns and voids share one search.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestPOSLogReturnLinkInTheHeader.

## Ignores voids link

- **Found by** an independent tester (a model). Under `negative_line`, a line that a `Voids` link cancels counted.
- **Cause.** The link was read only under `flagged_row`.
- **Fix.** A link without an amount drops its line in either style.
- **Cost.** None.
- **Test.** `internal/importer`: TestPOSLogVoidsLinkWithoutAReversingLine.

## Included tax contradicts net total

**POSLog: sales contradicted the net total.**

- **Found by** an independent tester (a model).
- **Symptom.** With VAT in the prices, a tax total for each rate gave 207.00 for 200.00. A repeated tax line and a cash rounding gave wrong sales too.
- **Cause.** The grand total confirms no included tax. Only the first tax total was read, and the grand total less the net total includes the rounding.
- **Fix.** Several tax totals are summed if another statement of the tax confirms that, and rejected if nothing decides. Tax lines above the implied tax are rejected, and the rounding is taken out of it. A single tax total is still trusted, since a net total can omit a fee.
- **Cost.** None measured.
- **Test.** `importer.TestPOSLogIncludedTaxAgreesWithTheNetTotal`

## Included tax without amount

**POSLog: a tax with only a rate stayed in the price.**

- **Found by** an independent tester (a model).
- **Symptom.** Sales included their VAT.
- **Cause.** A missing `Amount` was 0.
- **Fix.** The transaction is rejected unless a total gives the tax.
- **Cost.** That rejection.
- **Test.** `importer.TestPOSLogIncludedTaxWithOnlyARateIsRejected`

## Item tax overrides net total

- **Found by** an independent tester (a model). Item taxes from before a basket discount gave 88.00 for a stated net
  total of 90.00.
- **Cause.** They were preferred to the grand total less the net total.
- **Fix.** After a basket discount, that difference limits them.
- **Cost.** None.
- **Test.** `internal/importer`: TestPOSLogNetTotalOverridesItemTaxes.

## Link time ignored

**POSLog: a link's time was ignored.**

- **Found by** an independent tester (a model).
- **Symptom.** Returns counted on their own day, and a void cancelled today's receipt with that number.
- **Cause.** Only `BusinessDayDate` dated a link.
- **Fix.** Its time does too: as a business day if the transaction has a business date, and otherwise as a calendar date.
- **Cost.** None.
- **Test.** `importer.TestPOSLogLinkIsDatedByItsTime`
- **Second tester.** The chain's day start voided another day's receipt of a till with calendar dates. At night the transaction's own date and time now decide, or it is rejected (`TestPOSLogLinkAtNightFollowsTheTillsBusinessDate`).

## Ordinary rejections

**Import: ordinary POSLog transactions are rejected.**

- **Found by** an independent tester (a model). `ExchangeTransaction` was unknown, and a `Voided` original conflicted beside its linked post-void.
- **Cause.** The type was not listed, and `Voided` always meant unfinished.
- **Fix.** The type is read, and a `Voided` transaction to which a void of its file links is recorded and voided.
- **Cost.** No stored format changed.
- **Test.** `internal/importer`: TestPOSLogExchangeTransactionIsRead, TestPOSLogVoidedOriginalBesideItsPostVoid.

## Partial line void

**Import: a void of part of a POSLog line drops the line.**

- **Found by** an independent tester (a model). A void of 1 unit removed 3.
- **Cause.** `flagged_row` dropped both lines without comparing them.
- **Fix.** Differing amounts are rejected, with a message that names `void_style`.
- **Cost.** Such a till needs `negative_line`. No stored format changed.
- **Test.** `internal/importer`: TestPOSLogVoidOfPartOfALine.

## Return link without date

**POSLog: an unreadable return link was dropped silently.**

- **Found by** an independent tester (a model), from reading the code. The test reproduced it.
- **Symptom.** The refund was booked on its own day, and nothing said so.
- **Cause.** The error of the link's id was discarded.
- **Fix.** An unreadable date rejects the return. A link without a lane, number or date names no receipt, so the return stays unlinked, and the report counts it.
- **Cost.** None.
- **Test.** `importer.TestPOSLogReturnLinkWithoutAReadableDate`

## Return link without reason

**POSLog: a return's link without a reason was ignored.**

- **Found by** an independent tester (a model).
- **Symptom.** The refund was on its own day, and its sale's day was exact without it.
- **Cause.** A transaction's link needed the reason `Return`, although an item's link needed none.
- **Fix.** Without such a link, a refund takes any link that is not that of a void or of a resumed transaction.
- **Cost.** Such returns that an earlier release recorded conflict when imported again.
- **Test.** `importer.TestPOSLogReturnLinkNeedsNoReason`

## Return takes first link

**POSLog: a return of two sales was booked to the first.**

- **Found by** an independent tester (a model).
- **Symptom.** The refunds of one sale date went to another.
- **Cause.** Further links were ignored.
- **Fix.** It is rejected unless each item has its link.
- **Cost.** That rejection.
- **Test.** `importer.TestPOSLogReturnWithLinksToTwoSalesIsRejected`

## Skips unknown transaction

**POSLog: items in an unknown element were skipped.**

- **Found by** an independent tester (a model).
- **Symptom.** A sale in `FoodServiceTransaction`, or in `LineItems` without a total, was missing from an exact day.
- **Cause.** Every unknown kind of transaction was taken for a control transaction.
- **Fix.** Sold or returned items there reject a transaction that has no others. Deeper nesting is not searched.
- **Cost.** The lines of unknown elements are decoded.
- **Test.** `importer.TestPOSLogItemsInAnUnknownElementAreRejected`

## Suspend flag ignored

**POSLog: `SuspendFlag` was ignored.**

- **Found by** an independent tester (a model).
- **Symptom.** A suspended transaction counted, and again when it was resumed.
- **Cause.** The attribute was not read.
- **Fix.** It gives the status Suspended.
- **Cost.** None.
- **Test.** `importer.TestPOSLogSuspendFlagIsSkipped`

## Tax flag without tax

**POSLog: a tax that only a flag mentioned stayed in the sales.**

- **Found by** an independent tester (a model).
- **Symptom.** A file with `TaxIncludedInPriceFlag` and no stated tax was recorded with its tax.
- **Cause.** The [check for a stated tax](import.md#included-tax-not-stated) read only the mapping.
- **Fix.** It reads the flags too.
- **Cost.** Such a file of only untaxed items needs `prices_include_tax: false`.
- **Test.** `importer.TestPOSLogTaxIncludedFlagNeedsAStatedTax`

## Tax rate selects category

**POSLog: a tax rate selected the category.**

- **Found by** an independent tester (a model).
- **Symptom.** The rate 20.00 matched category 20.
- **Cause.** Every `MerchandiseHierarchy` was a category.
- **Fix.** The level `Tax` is not read.
- **Cost.** None.
- **Test.** `importer.TestPOSLogTaxLevelIsNoCategory`

## Unsigned item reward

**POSLog: an unsigned item reward raised the sale.**

- **Found by** an independent tester (a model).
- **Symptom.** Without a total, 10.00 less a reward of 2.00 was recorded as 12.00.
- **Cause.** A reward kept its sign, since a positive one reverses a reward on a return.
- **Fix.** A sale whose item rewards sum to a positive amount is rejected unless a total confirms it, as positive coupons are in CSV.
- **Cost.** That rejection.
- **Test.** `importer.TestPositivePOSLogItemRewardNeedsATotal`

## Void link takes calendar date

- **Found by** an independent tester (a model). A post-void whose link had no date cancelled the next day's receipt.
- **Cause.** The link took the date in `EndDateTime`.
- **Fix.** It takes the void's business date.
- **Cost.** No format change.
- **Test.** `internal/importer`: TestPOSLogVoidLinkDefaultsToTheBusinessDate.

## Void link with unknown reason

**POSLog: some void links voided nothing.**

- **Found by** an independent tester (a model).
- **Symptom.** With exit status 0, a sale stayed although a void linked to it with an unknown `ReasonCode`, inside `ControlTransaction`, or as its second link.
- **Cause.** Only the first link with a known or empty reason was read, and nothing rejected the others.
- **Fix.** All links that can be a void's are listed. An unknown reason rejects the transaction until `types` maps it, and so do links to several transactions. A `Voided` transaction with items stays an abandoned one, unless its reason contains "void".
- **Cost.** Such a till needs an entry in `types`.
- **Test.** `importer.TestPOSLogVoidLinkWithAnUnknownReasonIsRejected`, `importer.TestPOSLogVoidLinkInAControlTransaction`, `importer.TestPOSLogVoidOfTwoTransactionsIsRejected`

## Void link without reason

**POSLog: a void whose link had no reason voided nothing.**

- **Found by** an independent tester (a model).
- **Symptom.** Its original stayed a sale.
- **Cause.** Only the reason made a link a void.
- **Fix.** The status does too if the transaction has no items. With items it is rejected.
- **Cost.** That rejection.
- **Test.** `importer.TestPOSLogVoidLinkWithoutAReason`
- **Second tester.** An even exchange has a net amount of 0, and passed for a void without items. The lines now decide (`TestPOSLogVoidedEvenExchangeVoidsNothing`).

## Weight replaces count

**POSLog: a weight replaced the count.**

- **Found by** an independent tester (a model).
- **Symptom.** 6 items with a weight counted as 1 unit.
- **Cause.** The last `Quantity` was kept.
- **Fix.** The count is preferred, and two differing counts are rejected.
- **Cost.** None.
- **Test.** `importer.TestPOSLogItemWithACountAndAWeight`
- **Second tester.** A volume was taken for a second count (`TestPOSLogItemWithACountAndAVolume`). A receipt that was recorded with 1 unit [conflicted](import.md#conflicts-with-earlier-reading) when it was imported again.
