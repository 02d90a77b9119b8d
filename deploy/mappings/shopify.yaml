# Shopify: the orders export. See docs/reference/import-mapping.md.
shopper_id: loyalty
receipt_scope: store
# Set these two for your chain. An online order has no location. The export has no category, so map each SKU.
stores: {Main Street: S0001, "": online}
categories: {}
# If your prices include tax, give its highest rate, and say whether your shipping rates are taxed too.
# tax_rate: 20
# shipping_is_taxed: true
columns:
  store: Location
  receipt: Name
  time: Created at
  loyalty: Email
  category: Lineitem sku
  item: Lineitem name
  quantity: Lineitem quantity
  unit_price: Lineitem price
  discount: Lineitem discount
  subtotal: Subtotal
  total_tax: Taxes
  shipping: Shipping
  total: Total
  currency: Currency
  type: Financial Status
  cancelled: Cancelled at
first_row_columns: [Location, Created at, Financial Status]
# Shopify counts an order when it is placed, paid or not. The export does not date a refund, so a full one is booked
# with its order. It does not give the items of a partial refund either, so partially_refunded is rejected, as is a
# "Refunded Amount" that does not fit the status. To count those orders without their refunds, map partially_refunded
# to sale and add refunded: "" to columns.
types:
  paid: sale
  partially_paid: sale
  pending: sale
  authorized: sale
  expired: sale
  refunded: sale_and_return
  voided: sale_and_return
# The export shows tips and gift cards only by their names. Add the names of your own gift cards.
rules:
  - {when: {item: Tip, category: ""}, type: tip}
  - {when: {item: '(.* )?(e-?)?gift ?card( - .*)?'}, type: gift card}
