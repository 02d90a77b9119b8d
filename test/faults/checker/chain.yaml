# The checker's chain. Each department has several categories.
regions: [{id: north}, {id: south}]
stores:
  - {id: S1, region: north, time_zone: UTC}
  - {id: S2, region: north, time_zone: America/Denver, tills_retry: true} # It skips an hour on 2027-03-14.
  - {id: S3, region: south, time_zone: Asia/Kolkata}
  - {id: S4, region: south, time_zone: Australia/Adelaide, tills_retry: true} # It repeats an hour on 2027-04-04.
  # These stores lose disks, run twice and have wrong clocks. S5 ends its gaps with control totals; S6 clears them.
  - {id: S5, region: north, time_zone: UTC, tills_retry: true, attributes: {gateway: unreliable}}
  - {id: S6, region: south, time_zone: Asia/Kolkata, attributes: {gateway: unreliable, recovery: clear}}
closures:
  - {weekdays: [wednesday], stores: [S3]}
  - {from: 2027-01-19, to: 2027-01-20, regions: [north]}
  - {from: 2027-02-15}
departments: [{id: dairy}, {id: bakery}]
categories:
  - {id: milk, department: dairy}
  - {id: bread, department: bakery}
  - {id: butter, department: dairy}
  - {id: cake, department: bakery}
  - {id: kefir, department: dairy}
