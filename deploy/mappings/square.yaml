# Square: the "Items Detail CSV" of the transactions report. See docs/reference/import-mapping.md.
shopper_id: loyalty
# A refund has the Transaction ID of its sale, so the time is part of the id.
receipt_scope: time
# Set these three for your chain. Square writes times in the zone of its "Time Zone" column, which needs time_zone
# unless it is the store's.
stores: {Main Street: S0001}
categories: {}
# time_zone: America/New_York
# Set this if you never join exports without their headers. Otherwise a sale of only equal rows can be rejected.
# writes_equal_rows: true
columns:
  store: Location
  receipt: Transaction ID
  date: Date
  time: Time
  loyalty: Customer ID
  category: Category
  item: Item
  quantity: Qty
  amount: Net Sales
  type: Event Type
types: {Payment: sale, Refund: return}
rules:
  - {when: {item: '.* \(Voided\)'}, type: voided item}
  - {when: {item: '(e-?)?gift ?card'}, type: gift card}
