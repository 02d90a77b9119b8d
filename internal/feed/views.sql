CREATE OR REPLACE VIEW stores AS
SELECT s.*, u.store IS NOT NULL AS is_unavailable
FROM storesum_stores s LEFT JOIN storesum_unavailable u ON u.store = s.store;

CREATE OR REPLACE VIEW store_days AS
SELECT d.store, s.region, d.day,
  d.sales_cents, d.units, d.refund_cents, d.refund_units, d.sales_cents - d.refund_cents AS net_cents, d.footfall,
  d.refund_paid_cents, d.refund_paid_units, d.is_complete, d.is_exact, d.signals, d.version
FROM storesum_days d LEFT JOIN storesum_stores s ON s.store = d.store;

CREATE OR REPLACE VIEW store_hours AS
SELECT d.store, s.region, d.day, f.hour, CAST(extract(hour FROM f.hour) AS integer) AS hour_of_day, f.utc_hour,
  f.sales_cents, f.units, f.refund_cents, f.refund_units, f.sales_cents - f.refund_cents AS net_cents, f.footfall,
  d.is_complete, d.are_hours_exact AS is_exact
FROM storesum_hours f JOIN storesum_days d ON d.day_id = f.day_id
LEFT JOIN storesum_stores s ON s.store = d.store;

CREATE OR REPLACE VIEW category_days AS
SELECT d.store, s.region, d.day, f.category_key, c.department, c.category,
  f.sales_cents, f.units, f.refund_cents, f.refund_units, f.sales_cents - f.refund_cents AS net_cents,
  CASE WHEN c.category IS NULL THEN f.sales_cents ELSE 0 END AS folded_sales_cents,
  d.is_complete, d.are_categories_exact AND NOT f.may_lack_folded AS is_exact
FROM storesum_category_days f JOIN storesum_days d ON d.day_id = f.day_id
LEFT JOIN storesum_stores s ON s.store = d.store
LEFT JOIN categories c ON c.category_key = f.category_key;

CREATE OR REPLACE VIEW category_hours AS
SELECT d.store, s.region, d.day, f.hour, CAST(extract(hour FROM f.hour) AS integer) AS hour_of_day, f.utc_hour,
  f.category_key, c.department, c.category,
  f.sales_cents, f.units, f.refund_cents, f.refund_units, f.sales_cents - f.refund_cents AS net_cents,
  CASE WHEN c.category IS NULL THEN f.sales_cents ELSE 0 END AS folded_sales_cents,
  d.is_complete, d.are_hours_exact AND d.are_categories_exact AND NOT f.may_lack_folded AS is_exact
FROM storesum_category_hours f JOIN storesum_days d ON d.day_id = f.day_id
LEFT JOIN storesum_stores s ON s.store = d.store
LEFT JOIN categories c ON c.category_key = f.category_key;

-- A weekly breakdown applies only to the seven days from its own, so one from before a change of week_start is left out.
CREATE OR REPLACE VIEW category_weeks AS
SELECT f.store, s.region, f.week, f.category_key, c.department, c.category,
  f.sales_cents, f.units, f.refund_cents, f.refund_units, f.sales_cents - f.refund_cents AS net_cents,
  CASE WHEN c.category IS NULL THEN f.sales_cents ELSE 0 END AS folded_sales_cents,
  w.has_every_day AND w.is_complete AS is_complete,
  w.has_every_day AND w.is_exact AND NOT bool_or(c.department IS NULL) OVER (PARTITION BY f.store, f.week)
    AND (c.category IS NULL OR NOT bool_or(c.category IS NULL) OVER (PARTITION BY f.store, f.week, c.department))
    AS is_exact
FROM (
  SELECT d.store, k.week, r.category_key,
    CAST(sum(r.sales_cents) AS bigint) AS sales_cents, CAST(sum(r.units) AS bigint) AS units,
    CAST(sum(r.refund_cents) AS bigint) AS refund_cents, CAST(sum(r.refund_units) AS bigint) AS refund_units
  FROM (
    SELECT *, true AS is_daily FROM storesum_category_days UNION ALL SELECT *, false FROM storesum_week_adjustments
  ) r JOIN storesum_days d ON d.day_id = r.day_id JOIN calendar k ON k.day = d.day
  WHERE r.is_daily OR k.week = d.day
  GROUP BY d.store, k.week, r.category_key
  HAVING sum(r.sales_cents) <> 0 OR sum(r.units) <> 0 OR sum(r.refund_cents) <> 0 OR sum(r.refund_units) <> 0
) f JOIN (
  SELECT d.store, k.week, bool_and(d.is_complete) AS is_complete, bool_and(d.are_categories_exact) AS is_exact,
    min(d.day) <= greatest(k.week, s.opened) AND max(d.day) >= least(k.week + 6, s.closed) AS has_every_day
  FROM storesum_days d JOIN calendar k ON k.day = d.day LEFT JOIN storesum_stores s ON s.store = d.store
  GROUP BY d.store, k.week, s.opened, s.closed
) w ON w.store = f.store AND w.week = f.week
LEFT JOIN storesum_stores s ON s.store = f.store
LEFT JOIN categories c ON c.category_key = f.category_key;
