-- pg_dump --inserts of the tables that 0.5.0 wrote for buildPage(2, 100).
CREATE TABLE public.calendar (
    day date NOT NULL,
    week date,
    month text,
    day_of_week text,
    fiscal_week text,
    fiscal_period text,
    fiscal_quarter text,
    fiscal_year text
);
CREATE TABLE public.categories (
    category_key integer NOT NULL,
    category text,
    category_name text,
    department text,
    department_name text
);
CREATE TABLE public.storesum_category_days_arrays (
    day_id bigint NOT NULL,
    sales_cents bigint[],
    units bigint[],
    refund_cents bigint[],
    refund_units bigint[],
    part integer NOT NULL,
    category_key integer[],
    may_lack_folded boolean[]
);
ALTER TABLE ONLY public.storesum_category_days_arrays ALTER COLUMN sales_cents SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_days_arrays ALTER COLUMN units SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_days_arrays ALTER COLUMN refund_cents SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_days_arrays ALTER COLUMN refund_units SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_days_arrays ALTER COLUMN category_key SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_days_arrays ALTER COLUMN may_lack_folded SET STORAGE PLAIN;
CREATE VIEW public.storesum_category_days AS
 SELECT a.day_id,
    a.sales_cents[k."position"] AS sales_cents,
    a.units[k."position"] AS units,
    a.refund_cents[k."position"] AS refund_cents,
    a.refund_units[k."position"] AS refund_units,
    a.part,
    k.category_key,
    a.may_lack_folded[k."position"] AS may_lack_folded
   FROM public.storesum_category_days_arrays a,
    LATERAL unnest(a.category_key) WITH ORDINALITY k(category_key, "position");
CREATE TABLE public.storesum_days (
    day_id bigint NOT NULL,
    store text,
    day date,
    row_count bigint,
    version bigint,
    is_complete boolean,
    is_exact boolean,
    are_hours_exact boolean,
    are_categories_exact boolean,
    signals text,
    sales_cents bigint,
    units bigint,
    refund_cents bigint,
    refund_units bigint,
    footfall bigint,
    refund_paid_cents bigint,
    refund_paid_units bigint
);
CREATE TABLE public.storesum_stores (
    store text NOT NULL,
    store_name text,
    region text,
    region_name text,
    opened date,
    closed date
);
CREATE VIEW public.category_days AS
 SELECT d.store,
    s.region,
    d.day,
    f.category_key,
    c.department,
    c.category,
    f.sales_cents,
    f.units,
    f.refund_cents,
    f.refund_units,
    (f.sales_cents - f.refund_cents) AS net_cents,
        CASE
            WHEN (c.category IS NULL) THEN f.sales_cents
            ELSE (0)::bigint
        END AS folded_sales_cents,
    d.is_complete,
    (d.are_categories_exact AND (NOT f.may_lack_folded)) AS is_exact
   FROM (((public.storesum_category_days f
     JOIN public.storesum_days d ON ((d.day_id = f.day_id)))
     LEFT JOIN public.storesum_stores s ON ((s.store = d.store)))
     LEFT JOIN public.categories c ON ((c.category_key = f.category_key)));
CREATE TABLE public.storesum_category_hours_arrays (
    day_id bigint NOT NULL,
    hour timestamp without time zone,
    utc_hour timestamp with time zone,
    sales_cents bigint[],
    units bigint[],
    refund_cents bigint[],
    refund_units bigint[],
    part integer NOT NULL,
    category_key integer[],
    may_lack_folded boolean[]
);
ALTER TABLE ONLY public.storesum_category_hours_arrays ALTER COLUMN sales_cents SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_hours_arrays ALTER COLUMN units SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_hours_arrays ALTER COLUMN refund_cents SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_hours_arrays ALTER COLUMN refund_units SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_hours_arrays ALTER COLUMN category_key SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_category_hours_arrays ALTER COLUMN may_lack_folded SET STORAGE PLAIN;
CREATE VIEW public.storesum_category_hours AS
 SELECT a.day_id,
    a.hour,
    a.utc_hour,
    a.sales_cents[k."position"] AS sales_cents,
    a.units[k."position"] AS units,
    a.refund_cents[k."position"] AS refund_cents,
    a.refund_units[k."position"] AS refund_units,
    a.part,
    k.category_key,
    a.may_lack_folded[k."position"] AS may_lack_folded
   FROM public.storesum_category_hours_arrays a,
    LATERAL unnest(a.category_key) WITH ORDINALITY k(category_key, "position");
CREATE VIEW public.category_hours AS
 SELECT d.store,
    s.region,
    d.day,
    f.hour,
    (EXTRACT(hour FROM f.hour))::integer AS hour_of_day,
    f.utc_hour,
    f.category_key,
    c.department,
    c.category,
    f.sales_cents,
    f.units,
    f.refund_cents,
    f.refund_units,
    (f.sales_cents - f.refund_cents) AS net_cents,
        CASE
            WHEN (c.category IS NULL) THEN f.sales_cents
            ELSE (0)::bigint
        END AS folded_sales_cents,
    d.is_complete,
    (d.are_hours_exact AND d.are_categories_exact AND (NOT f.may_lack_folded)) AS is_exact
   FROM (((public.storesum_category_hours f
     JOIN public.storesum_days d ON ((d.day_id = f.day_id)))
     LEFT JOIN public.storesum_stores s ON ((s.store = d.store)))
     LEFT JOIN public.categories c ON ((c.category_key = f.category_key)));
CREATE TABLE public.storesum_week_adjustments_arrays (
    day_id bigint NOT NULL,
    sales_cents bigint[],
    units bigint[],
    refund_cents bigint[],
    refund_units bigint[],
    part integer NOT NULL,
    category_key integer[],
    may_lack_folded boolean[]
);
ALTER TABLE ONLY public.storesum_week_adjustments_arrays ALTER COLUMN sales_cents SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_week_adjustments_arrays ALTER COLUMN units SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_week_adjustments_arrays ALTER COLUMN refund_cents SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_week_adjustments_arrays ALTER COLUMN refund_units SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_week_adjustments_arrays ALTER COLUMN category_key SET STORAGE PLAIN;
ALTER TABLE ONLY public.storesum_week_adjustments_arrays ALTER COLUMN may_lack_folded SET STORAGE PLAIN;
CREATE VIEW public.storesum_week_adjustments AS
 SELECT a.day_id,
    a.sales_cents[k."position"] AS sales_cents,
    a.units[k."position"] AS units,
    a.refund_cents[k."position"] AS refund_cents,
    a.refund_units[k."position"] AS refund_units,
    a.part,
    k.category_key,
    a.may_lack_folded[k."position"] AS may_lack_folded
   FROM public.storesum_week_adjustments_arrays a,
    LATERAL unnest(a.category_key) WITH ORDINALITY k(category_key, "position");
CREATE VIEW public.category_weeks AS
 SELECT f.store,
    s.region,
    f.week,
    f.category_key,
    c.department,
    c.category,
    f.sales_cents,
    f.units,
    f.refund_cents,
    f.refund_units,
    (f.sales_cents - f.refund_cents) AS net_cents,
        CASE
            WHEN (c.category IS NULL) THEN f.sales_cents
            ELSE (0)::bigint
        END AS folded_sales_cents,
    (w.has_every_day AND w.is_complete) AS is_complete,
    (w.has_every_day AND w.is_exact AND (NOT bool_or((c.department IS NULL)) OVER (PARTITION BY f.store, f.week)) AND ((c.category IS NULL) OR (NOT bool_or((c.category IS NULL)) OVER (PARTITION BY f.store, f.week, c.department)))) AS is_exact
   FROM (((( SELECT d.store,
            k.week,
            r.category_key,
            (sum(r.sales_cents))::bigint AS sales_cents,
            (sum(r.units))::bigint AS units,
            (sum(r.refund_cents))::bigint AS refund_cents,
            (sum(r.refund_units))::bigint AS refund_units
           FROM ((( SELECT storesum_category_days.day_id,
                    storesum_category_days.sales_cents,
                    storesum_category_days.units,
                    storesum_category_days.refund_cents,
                    storesum_category_days.refund_units,
                    storesum_category_days.part,
                    storesum_category_days.category_key,
                    storesum_category_days.may_lack_folded,
                    true AS is_daily
                   FROM public.storesum_category_days
                UNION ALL
                 SELECT storesum_week_adjustments.day_id,
                    storesum_week_adjustments.sales_cents,
                    storesum_week_adjustments.units,
                    storesum_week_adjustments.refund_cents,
                    storesum_week_adjustments.refund_units,
                    storesum_week_adjustments.part,
                    storesum_week_adjustments.category_key,
                    storesum_week_adjustments.may_lack_folded,
                    false
                   FROM public.storesum_week_adjustments) r
             JOIN public.storesum_days d ON ((d.day_id = r.day_id)))
             JOIN public.calendar k ON ((k.day = d.day)))
          WHERE (r.is_daily OR (k.week = d.day))
          GROUP BY d.store, k.week, r.category_key
         HAVING ((sum(r.sales_cents) <> (0)::numeric) OR (sum(r.units) <> (0)::numeric) OR (sum(r.refund_cents) <> (0)::numeric) OR (sum(r.refund_units) <> (0)::numeric))) f
     JOIN ( SELECT d.store,
            k.week,
            bool_and(d.is_complete) AS is_complete,
            bool_and(d.are_categories_exact) AS is_exact,
            ((min(d.day) <= GREATEST(k.week, s_1.opened)) AND (max(d.day) >= LEAST((k.week + 6), s_1.closed))) AS has_every_day
           FROM ((public.storesum_days d
             JOIN public.calendar k ON ((k.day = d.day)))
             LEFT JOIN public.storesum_stores s_1 ON ((s_1.store = d.store)))
          GROUP BY d.store, k.week, s_1.opened, s_1.closed) w ON (((w.store = f.store) AND (w.week = f.week))))
     LEFT JOIN public.storesum_stores s ON ((s.store = f.store)))
     LEFT JOIN public.categories c ON ((c.category_key = f.category_key)));
CREATE TABLE public.currency (
    currency text,
    currency_decimals integer
);
CREATE TABLE public.storesum_feed (
    format integer,
    cursor text,
    next_day_id bigint,
    caught_up_at timestamp with time zone
);
ALTER TABLE ONLY public.storesum_feed ALTER COLUMN cursor SET STORAGE EXTERNAL;
CREATE VIEW public.feed_status AS
 SELECT storesum_feed.caught_up_at
   FROM public.storesum_feed;
CREATE TABLE public.store_attributes (
    store text,
    attribute text,
    value text
);
CREATE VIEW public.store_days AS
 SELECT d.store,
    s.region,
    d.day,
    d.sales_cents,
    d.units,
    d.refund_cents,
    d.refund_units,
    (d.sales_cents - d.refund_cents) AS net_cents,
    d.footfall,
    d.refund_paid_cents,
    d.refund_paid_units,
    d.is_complete,
    d.is_exact,
    d.signals,
    d.version
   FROM (public.storesum_days d
     LEFT JOIN public.storesum_stores s ON ((s.store = d.store)));
CREATE TABLE public.store_groups (
    store text,
    store_group text,
    store_group_name text
);
CREATE TABLE public.storesum_hours (
    day_id bigint NOT NULL,
    hour timestamp without time zone,
    utc_hour timestamp with time zone,
    sales_cents bigint,
    units bigint,
    refund_cents bigint,
    refund_units bigint,
    footfall bigint,
    part integer NOT NULL
);
CREATE VIEW public.store_hours AS
 SELECT d.store,
    s.region,
    d.day,
    f.hour,
    (EXTRACT(hour FROM f.hour))::integer AS hour_of_day,
    f.utc_hour,
    f.sales_cents,
    f.units,
    f.refund_cents,
    f.refund_units,
    (f.sales_cents - f.refund_cents) AS net_cents,
    f.footfall,
    d.is_complete,
    d.are_hours_exact AS is_exact
   FROM ((public.storesum_hours f
     JOIN public.storesum_days d ON ((d.day_id = f.day_id)))
     LEFT JOIN public.storesum_stores s ON ((s.store = d.store)));
CREATE TABLE public.storesum_unavailable (
    store text NOT NULL
);
CREATE VIEW public.stores AS
 SELECT s.store,
    s.store_name,
    s.region,
    s.region_name,
    s.opened,
    s.closed,
    (u.store IS NOT NULL) AS is_unavailable
   FROM (public.storesum_stores s
     LEFT JOIN public.storesum_unavailable u ON ((u.store = s.store)));
CREATE TABLE public.storesum_parts (
    day_id bigint NOT NULL,
    hashes bytea NOT NULL
);
ALTER TABLE ONLY public.storesum_parts ALTER COLUMN hashes SET STORAGE EXTERNAL;
INSERT INTO public.calendar VALUES ('2025-01-01', '2024-12-30', NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO public.currency VALUES (NULL, 0);
INSERT INTO public.store_attributes VALUES ('S1', 'format', 'mall');
INSERT INTO public.store_groups VALUES ('S1', 'pilot', NULL);
INSERT INTO public.storesum_category_days_arrays VALUES (1, '{100}', '{0}', '{0}', '{0}', 0, '{0}', '{f}');
INSERT INTO public.storesum_category_days_arrays VALUES (2, '{100}', '{0}', '{0}', '{0}', 0, '{0}', '{f}');
INSERT INTO public.storesum_days VALUES (1, 'S1', '2025-01-01', 2, 0, false, false, false, false, '', 100, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO public.storesum_days VALUES (2, 'S1', '2025-01-02', 2, 0, false, false, false, false, '', 100, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO public.storesum_feed VALUES (2, '100', 3, '2027-01-10 04:55:17.811417+00');
INSERT INTO public.storesum_parts VALUES (1, '\x00020000ff42dcd6dea75437');
INSERT INTO public.storesum_parts VALUES (2, '\x00020000ff42dcd6dea75437');
INSERT INTO public.storesum_stores VALUES ('S1', NULL, NULL, NULL, NULL, NULL);
ALTER TABLE ONLY public.calendar
    ADD CONSTRAINT calendar_pkey PRIMARY KEY (day);
ALTER TABLE ONLY public.categories
    ADD CONSTRAINT categories_pkey PRIMARY KEY (category_key);
ALTER TABLE ONLY public.storesum_category_days_arrays
    ADD CONSTRAINT storesum_category_days_arrays_pkey PRIMARY KEY (day_id, part);
ALTER TABLE ONLY public.storesum_category_hours_arrays
    ADD CONSTRAINT storesum_category_hours_arrays_pkey PRIMARY KEY (day_id, part);
ALTER TABLE ONLY public.storesum_days
    ADD CONSTRAINT storesum_days_pkey PRIMARY KEY (day_id);
ALTER TABLE ONLY public.storesum_hours
    ADD CONSTRAINT storesum_hours_pkey PRIMARY KEY (day_id, part);
ALTER TABLE ONLY public.storesum_parts
    ADD CONSTRAINT storesum_parts_pkey PRIMARY KEY (day_id);
ALTER TABLE ONLY public.storesum_stores
    ADD CONSTRAINT storesum_stores_pkey PRIMARY KEY (store);
ALTER TABLE ONLY public.storesum_unavailable
    ADD CONSTRAINT storesum_unavailable_pkey PRIMARY KEY (store);
ALTER TABLE ONLY public.storesum_week_adjustments_arrays
    ADD CONSTRAINT storesum_week_adjustments_arrays_pkey PRIMARY KEY (day_id, part);
CREATE INDEX storesum_days_day_idx ON public.storesum_days USING btree (day);
CREATE UNIQUE INDEX storesum_days_store_day_idx ON public.storesum_days USING btree (store, day);
