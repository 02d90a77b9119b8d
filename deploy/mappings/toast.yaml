# Toast: ItemSelectionDetails.csv. See docs/reference/import-mapping.md.
# The export has no refunds and no shopper ids, so the chain file needs privacy.anonymous_baskets: distinct.
shopper_id: none
receipt_scope: store
date_order: mdy
void_style: flagged_row
# An item that is split over several checks has a row for each share.
fractions: share
# Set these two for your chain.
stores: {Main Street: S0001}
categories: {}
columns:
  store: Location
  receipt: Order Id
  line: Item Selection Id
  time: Order Date
  category: Sales Category
  quantity: Qty
  amount: Net Price
  void: Void?
  # A deferred item, such as a gift card, is no sale.
  type: Deferred
types: {"false": sale, "true": ignore}
