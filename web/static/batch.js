// Decodes the reply of POST /v1/batch.

import { classifyGap } from './coverage.js';
import { addDays, getFirstHour, getLocalHour } from './dates.js';
import { getColumnName, isBounded, lacksBounds, MEASURES, readFigure } from './measures.js';
import { compileRefinement } from './precision.js';

/** @type {LeftOutSet[]} */
const LEFT_OUT_SETS = ['uncompared', 'not_like_for_like', 'uncompared_2', 'not_like_for_like_2'];

/** A store releases a return when its day closes: by tomorrow, or a day later in another time zone. */
const MAX_RETURN_DELAY_DAYS = 2;

/** @param {StoreSet} ranges */
function* iterateCodes(ranges) {
  for (const [first, last] of ranges) {
    for (let code = first; code <= last; code++) yield code;
  }
}

/**
 * Gives null bounds to a statistic of each measure that has a value in row.
 * @type {(row: Row, statistic: string) => void}
 */
function removeBounds(row, statistic) {
  for (const measure of Object.values(MEASURES)) {
    if (typeof row[getColumnName({ measure, statistic })] !== 'number') continue;
    for (const bound of ['_low', '_high']) row[getColumnName({ measure, statistic }, bound)] = null;
  }
}

/**
 * Flags each row that has no return while a selected store withholds some. A reply names neither that store nor the
 * sale dates, so any row without bounds can get them and, by sale date, any that reaches firstRevisableDay.
 * @type {(rows: Result['rows'], query: Query, firstRevisableDay: string) => void}
 */
function flagUnreleasedReturns(rows, { columns, refund_basis, group_by, to }, firstRevisableDay) {
  const measure = [MEASURES.returns, MEASURES.return_rate].find(({ column }) => columns.includes(column));
  if (!measure) return;
  for (const { labels, row } of rows) {
    const figure = readFigure(row, { measure });
    const lastDay = (group_by?.[0] === 'day' && labels[0]) || to;
    const isRevisable = refund_basis === 'sale_date' && lastDay >= firstRevisableDay && !isBounded(figure);
    if (figure.value === 0 && (isRevisable || lacksBounds(figure))) row.has_only_unreleased_returns = 1;
  }
}

/** @type {(reply: ResultReply, query: Query, firstRevisableDay: string) => Result} */
function decodeResult(reply, query, firstRevisableDay) {
  if (reply.error) return { ...reply, query, rows: [] };
  const columns = Object.entries(reply.measures);
  const refineRow = compileRefinement(query.columns, reply.total);
  const rows = Array.from({ length: reply.row_count }, (_, index) => ({
    labels: (query.group_by ?? []).map((dimension) => reply.dimensions[dimension][index]?.toString() ?? null),
    row: refineRow(Object.fromEntries(columns.map(([name, values]) => [name, values[index]]))),
  }));
  // The API bounds a share's dividend and divisor independently. In the total they are one figure.
  const totalEntries = Object.entries(reply.total).filter(([name]) => !/_share_bp_(low|high)$/.test(name));
  const total = refineRow(Object.fromEntries(totalEntries));
  // The page requests bounds only where folding matters, so these lists say which other figures have none.
  const unboundedRows = [...(reply.unverified_rows ?? []), ...(reply.incomplete_rows ?? [])];
  for (const index of unboundedRows) removeBounds(rows[index]?.row ?? total, '');
  if (unboundedRows.includes(rows.length)) {
    for (const { row } of rows) removeBounds(row, '_share_bp');
  }
  if (reply.pending_return_store_count > 0) {
    flagUnreleasedReturns([{ labels: [], row: total }, ...rows], query, firstRevisableDay);
  }
  return { ...reply, total, query, rows };
}

/**
 * Returns one entry per store of the batch. A store that is not behind has released each hour that ended by through.
 * @type {(reply: BatchReply, catalog: Catalog, through: string) => StoreCoverage[]}
 */
function decodeStores({ store_ids, stores, versions, coverage }, catalog, through) {
  /** @type {Map<string, string>} */
  const localHours = new Map();
  /** @type {(instant: string, rule: { time_zone: string }) => string} */
  function getCachedHour(instant, { time_zone }) {
    const hour = localHours.get(instant + time_zone) ?? getLocalHour(instant, time_zone);
    localHours.set(instant + time_zone, hour);
    return hour;
  }
  /** @type {(instant: string | null, store: Store) => string} */
  function getMissingFrom(instant, store) {
    if (!instant) return '';
    const current = store.calendar?.findLast((rule) => getCachedHour(instant, rule) >= getFirstHour(rule.from, store));
    return getCachedHour(instant, current ?? store);
  }
  /** @type {StoreCoverage[]} */
  const entries = [];
  for (const [index, code] of [...iterateCodes(stores), ...iterateCodes(coverage.unavailable)].entries()) {
    // The catalog can be older than the reply until it has been reloaded.
    const store = catalog.stores[code] ?? { id: store_ids?.[code], region: '', time_zone: 'UTC' };
    const version = versions[index] ?? null;
    const missingFrom = version === null ? '' : getMissingFrom(through, store);
    entries[code] = { store, version, states: [], gaps: [], missingFrom };
  }
  /** @type {(ranges: StoreSet, state: string) => StoreCoverage[]} */
  function addState(ranges, state) {
    const matches = Array.from(iterateCodes(ranges), (code) => entries[code]);
    for (const entry of matches) entry.states.push(state);
    return matches;
  }
  // States are added in order of severity.
  addState(coverage.unavailable, 'unavailable');
  for (const [index, entry] of addState(coverage.behind, 'behind').entries()) {
    entry.missingFrom = getMissingFrom(coverage.behind_since[index], entry.store);
  }
  const gapsByState = Map.groupBy(coverage.gaps, classifyGap);
  for (const state of ['gap', 'unrecorded', 'cleared']) {
    for (const gap of gapsByState.get(state) ?? []) {
      for (const entry of addState(gap.stores, state)) entry.gaps.push(gap);
    }
  }
  const unverifiedDays = Map.groupBy(coverage.unverified_days ?? [], ({ store }) => store);
  for (const entry of addState(coverage.unverified ?? [], 'unverified')) {
    entry.unverifiedDays = unverifiedDays.get(entry.store.id);
  }
  addState(coverage.unallocated_replay ?? [], 'replayed');
  addState(coverage.posted_late, 'posted_late');
  addState(coverage.withholding, 'withholding');
  for (const name of LEFT_OUT_SETS) {
    for (const code of iterateCodes(coverage[name] ?? [])) {
      entries[code].leftOutSets = [...(entries[code].leftOutSets ?? []), name];
    }
  }
  // A store that has sent nothing and is in no list is not expected, such as one that a mistyped id created.
  return entries.filter(({ version, states }) => version !== 0 || states.length > 0);
}

/** @type {(reply: BatchReply, queries: Record<string, Query>, catalog: Catalog) => Batch} */
export function decodeBatch(reply, queries, catalog) {
  // An overdue store has stopped, so its returns can be of any age.
  const firstRevisableDay = reply.coverage.overdue?.length
    ? ''
    : addDays(catalog.ranges.today.to, -catalog.correction_window_days - MAX_RETURN_DELAY_DAYS);
  const results = Object.fromEntries(
    Object.entries(queries).map(([name, query], index) => [
      name,
      decodeResult(reply.results[index], query, firstRevisableDay),
    ]),
  );
  // Queries with other stores can end later than the totals do.
  const through =
    reply.results
      .map((result) => result.through ?? '')
      .sort()
      .at(-1) ?? '';
  return { results, batchStores: decodeStores(reply, catalog, through) };
}
