# The checker's chain. Its time zones have no daylight saving time, and each department has several categories.
regions: [{id: north}, {id: south}]
stores:
  - {id: S1, region: north, time_zone: UTC}
  - {id: S2, region: north, time_zone: America/Phoenix}
  - {id: S3, region: south, time_zone: Asia/Kolkata}
  - {id: S4, region: south, time_zone: UTC}
  # These stores lose disks, run twice and have wrong clocks. S5 ends its gaps with control totals; S6 clears them.
  - {id: S5, region: north, time_zone: UTC, attributes: {gateway: unreliable}}
  - {id: S6, region: south, time_zone: Asia/Kolkata, attributes: {gateway: unreliable, recovery: clear}}
departments: [{id: dairy}, {id: bakery}]
categories:
  - {id: milk, department: dairy}
  - {id: bread, department: bakery}
  - {id: butter, department: dairy}
  - {id: cake, department: bakery}
  - {id: kefir, department: dairy}
