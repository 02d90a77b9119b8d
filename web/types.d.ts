// The types that the JSDoc comments in static/ share. docs/reference/openapi/aggregator.yaml defines the API's fields.

/** Inclusive business dates. */
type DayRange = { from: string; to: string };

/** A region, store, store group, attribute value, department or category. */
type Member = { id: string; name?: string; region?: string; department?: string };

/** A weekly closure has a weekday, from 0 for Sunday. */
type Closure = DayRange & { weekday?: number };

/** It applies from a business date until the next rule's. */
type CalendarRule = { from: string; time_zone: string; start_hour?: number };

type Store = Member & {
  region: string;
  time_zone: string;
  start_hour?: number;
  /** Absent if time_zone and start_hour never change. */
  calendar?: CalendarRule[];
  opened?: string;
  closed?: string;
  closures?: Closure[];
  weekly_closures?: Closure[];
  attributes?: Record<string, string>;
  groups?: string[];
};

type FiscalPeriod = DayRange & { year: number; quarter: number; period: number; first_week: number };

type CatalogReply = {
  chain_revision: number;
  min_shoppers: number;
  currency?: string;
  currency_decimals: number;
  correction_window_days: number;
  latest_day: string | null;
  ranges: Record<string, DayRange>;
  fiscal_periods: FiscalPeriod[];
  aggregators: { id: string; url: string }[];
  token_regions?: string[];
  token_stores?: string[];
  token_is_operator?: boolean;
  regions: Member[];
  stores: Store[];
  store_groups?: Member[];
  departments: Member[];
  categories: Member[];
};

type Catalog = CatalogReply & {
  latestDay: string;
  /** Members by dimension and id. */
  members: Record<string, Map<string, Member>>;
  /** The dimensions named attribute.NAME. */
  attributeDimensions: string[];
};

/** Selected member ids by dimension. No list is empty. */
type Filter = Record<string, string[]>;

/** What the analyst has selected: the URL's query string, validated and with defaults. */
type View = {
  options: Record<string, string>;
  filter: Filter;
  /** The names and values that are not allowed. options has the defaults in their place. */
  invalidParameters: [string, string][];
  unknownParameters: string[];
};

/** New values of URL parameters. An empty string or list restores the default. */
type ViewChanges = Record<string, string | string[]>;
/** Consecutive updates with one editKey, such as the keystrokes in a field, share a history entry. */
type UpdateView = (changes: ViewChanges, editKey?: unknown) => void;

type Measure = {
  label: string;
  column: string;
  unit: 'money' | 'count' | 'rate';
  isRatio?: boolean;
  countsBaskets?: boolean;
  /** A change is not colored as good or bad. */
  isNeutral?: boolean;
  /** The measure depends on the refund basis. */
  hasReturns?: boolean;
};

/** An earlier period. Its result columns end in suffix. */
type Comparison = DayRange & { days: number; label: string; suffix: string };

type Hierarchy = { name: string; rootLabel: string; parent: 'region' | 'department'; child: string };

/** A view resolved against the catalog. */
type Scope = View &
  DayRange & {
    dayCount: number;
    grain: string;
    heatDay: string;
    measure: Measure;
    comparisons: Comparison[];
    showsDetails: boolean;
    hasProductFilter: boolean;
    /** False if the filter has several categories, so that a basket would count twice. */
    hasBaskets: boolean;
  };

/** One figure of a row: a measure's own value, or a statistic of its comparison. */
type Field = { measure: Measure; statistic?: string; comparison?: Comparison };

/**
 * A field's value, and the bounds that folded cells leave. A null bound is unknown. hasMinorDoubt is set if the lack
 * of both needs no sign.
 */
type Figure = { value: number | null; low: number | null; high: number | null; hasMinorDoubt?: boolean };

/** A field in a table. id is its name in a URL's sort parameter. */
type TableColumn = Field & { id: string; label: string };

type Query = DayRange & {
  filter: { store?: string[]; [dimension: string]: unknown };
  columns: string[];
  refund_basis: string;
  allow_partial: boolean;
  compare_days?: number;
  also_compare_days?: number;
  group_by?: string[];
  order_by?: string;
  limit?: number;
  offset?: number;
  stores_of?: number;
  /** Only in an export, as a URL parameter: the store group to compute the lift against. */
  control?: string;
};

/** Values by column name. */
type Row = Record<string, number | null | undefined>;

type ResultReply = {
  error?: { code: string; message: string };
  status: 'complete' | 'partial';
  is_exact: boolean;
  through: string;
  has_ended: boolean;
  no_data_before: string | null;
  pending_return_store_count: number;
  /** A product or an hour can have amounts although it has no row. */
  has_unbounded_rows?: boolean;
  /** The rows that have an unverified store-day. The index row_count is the total. */
  unverified_rows?: number[];
  incomplete_rows?: number[];
  row_count: number;
  dimensions: Record<string, (string | number | null)[]>;
  measures: Record<string, (number | null)[]>;
  total: Row;
  unallocated: Row;
};

/** labels holds a row's value in each dimension of group_by. */
type Result = ResultReply & { query: Query; rows: { labels: (string | null)[]; row: Row }[] };

/** Inclusive ranges of indexes into the catalog's stores. */
type StoreSet = [number, number][];
type LeftOutSet = `${'uncompared' | 'not_like_for_like'}${'' | '_2'}`;
type Gap = DayRange & { stores: StoreSet; reason: string };

type BatchReply = {
  chain_revision: number;
  store_ids?: string[];
  stores: StoreSet;
  versions: number[];
  coverage: Record<'behind' | 'withholding' | 'posted_late' | 'unavailable', StoreSet> &
    Partial<Record<'unverified' | 'unallocated_replay' | 'overdue' | LeftOutSet, StoreSet>> & {
      unverified_days?: (DayRange & { store: string })[];
      behind_since: (string | null)[];
      gaps: Gap[];
    };
  results: ResultReply[];
};

type PackedResultReply = Omit<ResultReply, 'dimensions' | 'measures' | 'total' | 'unallocated'> & {
  packed_dimensions: Record<string, { labels: string[]; codes: string }>;
  packed_measures: Record<string, string>;
};

type PackedBatchReply = Pick<BatchReply, 'chain_revision' | 'store_ids'> & {
  packed_stores?: string;
  packed_caveats?: string;
  compact_stores?: string;
  compact_caveats?: string;
  version_base_id?: string;
  version_base?: string;
  coverage?: Pick<BatchReply['coverage'], 'unverified_days'>;
  gap_reasons: string[];
  results: (PackedResultReply | ResultReply)[];
};

type StoreCoverage = {
  store: Store;
  /** Null if the store is unavailable. */
  version: number | null;
  /** Keys of STORE_STATES, most severe first. A store that is up to date has none. */
  states: string[];
  gaps: Gap[];
  /** Absent if the store has no unverified day, or the reply does not date them. */
  unverifiedDays?: DayRange[];
  /** The members of LeftOutSet that have the store. */
  leftOutSets?: string[];
  /** The first local hour that the store may not have released. An empty string means every hour. */
  missingFrom: string;
};

/** Results by the names of buildQueries, and the stores that any of the queries selects. */
type Batch = { results: Record<string, Result>; batchStores: StoreCoverage[] };

/** absence is the key of ABSENCES that applies if the point has no amount. */
type PointCoverage = { missingCount: number; storeCount: number; absence: string };

/** One hour, day or longer unit of the time series. isCut marks a unit that extends past the view's range. */
type Point = DayRange &
  PointCoverage & {
    label: string;
    tick: string;
    title: string;
    isCut?: boolean;
    estimatedSales?: number;
    row?: Row;
    /** The comparisons that leave out a day of a selected store, which may be one of this point. */
    partialComparisons?: Comparison[];
  };

type StockOutsReply = {
  /** An aggregator of 0.5.0 omits it. */
  coverage?: { unavailable: string[]; behind: string[] };
  checked_store_count: number;
  store_count: number;
  stock_outs: { store: string; category: string; since: string; usual_sales_cents: number }[];
};

type HourlyEstimatesReply = { hours: { hour: string; estimated_sales_cents: number }[] };

type SalesChange = { cents: number; low_cents: number | null; high_cents: number | null };
type ChangeParts = Record<`${'baskets' | 'penetration' | 'units' | 'price' | 'unsplit'}_cents`, number>;

type Ranking = {
  rows: { id: string; change: SalesChange; parts?: ChangeParts }[];
  other_count: number;
  other_cents: number;
  unattributed_cents: number;
};

type ExplanationReply = Record<'regions' | 'stores' | 'categories', Ranking> & {
  coverage: Record<'unavailable' | 'behind' | 'unverified', string[]>;
  uncompared: string[];
  sales_cents: number;
  current_cents: number | null;
  previous_cents: number | null;
  change: SalesChange | null;
  parts: ChangeParts;
};

/** The properties of a control, which follows the URL at once. */
type ControlProps = { scope: Scope; catalog: Catalog; updateView: UpdateView };

/** The properties of a panel. scope is the one that results answer, and lags view while a batch loads. */
type PanelProps = ControlProps &
  Batch & {
    view: View;
    /** The stores that pass scope.filter. */
    stores: StoreCoverage[];
  };

type Markup = import('preact').ComponentChildren;
type ElementEvent<T> = Event & { currentTarget: T };
