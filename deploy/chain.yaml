# An example chain file. docs/reference/chain-file.md describes every key.
regions:
  - {id: north, name: North}
  - {id: south, name: South}

stores:
  - {id: S0001, name: Lakeview, region: north, time_zone: America/Chicago, weight: 2, attributes: {format: hyper}}
  - {id: S0002, name: Old Town, region: north, time_zone: America/Chicago, gateway_hosts: [gateway.s0002.example.com]}
  - {id: S0003, name: Harbor, region: south, time_zone: America/New_York, opened: 2026-03-01,
     attributes: {format: express}}

store_groups:
  - {id: promotion, name: Promotion stores, stores: [S0001, S0003]}

closures:
  - {name: Christmas, from: 2026-12-25}

departments:
  - {id: dairy, name: Dairy}
  - {id: bakery, name: Bakery}

categories:
  - {id: milk, department: dairy}
  - {id: cheese, department: dairy}
  - {id: bread, department: bakery}

# These addresses run the chain on one machine. In production, use each machine's own name.
aggregators:
  - {id: agg-0, sync_address: "127.0.0.1:7400", http_address: "127.0.0.1:7500", zone: a}
  - {id: agg-1, sync_address: "127.0.0.1:7401", http_address: "127.0.0.1:7501", zone: b}
  - {id: agg-2, sync_address: "127.0.0.1:7402", http_address: "127.0.0.1:7502", zone: c}

correction_window_days: 30
business_day_start_hour: 0
week_start: sunday
privacy:
  min_shoppers: 10
  anonymous_baskets: ignore
