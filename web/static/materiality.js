// A day that is open, missing or unverified removes the bounds of every figure that includes it, so nearly all would
// have a sign. The banner says that once, and this module finds the rows for which the banner is enough.

import { compileFilter, isTradingDuring, LOCATIONS, listMemberIDs } from './catalog.js';
import { isExpected, selectStores } from './coverage.js';
import { addDays, countDays, shiftRange } from './dates.js';
import { MEASURES, readFigure } from './measures.js';
import { getControlFilter, resolveBoard } from './queries.js';

/**
 * The largest weighted share of a row's store-days that may be missing or unverified. It is half of the 2% that bounds
 * may span without a sign, because a weight is only an estimate.
 */
const MAX_DOUBTFUL_DAY_SHARE = 0.01;
/** The largest share of a figure that folded amounts may equal, if any part of them may belong to it. */
export const MAX_FOLDED_SHARE = 0.1;
const MIN_STORE_DAY_COUNT = 7;
/** A store outside the largest WEIGHTED_STORE_COUNT has at most 0.5% of the sales. */
const WEIGHTED_STORE_COUNT = 200;
const WEIGHT_DAY_COUNT = 28;

/**
 * Returns the query for the recent sales of the largest stores. It does not depend on the view.
 * @type {(catalog: Catalog) => Query}
 */
export const buildWeightQuery = ({ latestDay }) => ({
  from: addDays(latestDay, 1 - WEIGHT_DAY_COUNT),
  to: latestDay,
  filter: {},
  group_by: ['store'],
  columns: ['sales_cents'],
  order_by: '-sales_cents',
  limit: WEIGHTED_STORE_COUNT,
  refund_basis: 'sale_date',
  allow_partial: true,
});

/**
 * Returns by store id how many mean stores each large one equals, from the answer to buildWeightQuery. Any other store
 * counts as 1, since its outage may have lowered its sales.
 * @type {(result: Result, batchStores: StoreCoverage[]) => Map<string | null, number>}
 */
export function computeStoreWeights({ rows, total, query }, batchStores) {
  const tradingCount = batchStores.filter(({ store }) => isTradingDuring(store, query)).length;
  const meanCents = Math.max(total.sales_cents ?? 0, 1) / Math.max(tradingCount, 1);
  const weights = new Map(rows.map(({ labels, row }) => [labels[0], Math.max((row.sales_cents ?? 0) / meanCents, 1)]));
  // The answer lacks an unavailable store, which can have any size.
  for (const { store } of selectStores(batchStores, 'unavailable')) weights.set(store.id, batchStores.length);
  return weights;
}

/** @type {(a: DayRange, b: DayRange) => number} */
const countSharedDays = (a, b) =>
  Math.max(countDays({ from: [a.from, b.from].sort()[1], to: [a.to, b.to].sort()[0] }), 0);

/**
 * Returns an upper bound of a store's missing or unverified days in range. An open day is neither, and resent
 * sales count as folded ones.
 * @type {(entry: StoreCoverage, range: DayRange) => number}
 */
function countDoubtfulDays({ states, gaps, unverifiedDays, missingFrom }, range) {
  /** @type {DayRange[]} */
  const ranges = [...gaps, ...(unverifiedDays ?? [])];
  // A long list of unverified stores has no dates.
  if (states.includes('unavailable') || (states.includes('unverified') && !unverifiedDays)) ranges.push(range);
  if (states.includes('behind')) ranges.push({ from: missingFrom.slice(0, 10), to: range.to });
  return ranges.reduce((sum, days) => sum + countSharedDays(days, range), 0);
}

/**
 * Reports whether few enough store-days are in doubt, in each of ranges. It calls getWeight only if their count passes.
 * @type {(entries: StoreCoverage[], ranges: DayRange[], getWeight: (store: Store) => number) => boolean}
 */
function hasFewDoubtfulDays(entries, ranges, getWeight) {
  const flaggedEntries = entries.filter(({ states }) => states.some((state) => state !== 'withholding'));
  return ranges.every((range) => {
    const dayCounts = flaggedEntries.map((entry) => countDoubtfulDays(entry, range));
    const doubtfulCount = dayCounts.reduce((sum, count) => sum + count, 0);
    if (doubtfulCount === 0) return true;
    const tradingCount = entries.filter(({ store }) => isTradingDuring(store, range)).length;
    const maxCount = MAX_DOUBTFUL_DAY_SHARE * tradingCount * countDays(range);
    if (doubtfulCount > maxCount) return false;
    const weightedCounts = dayCounts.map((count, index) => count && count * getWeight(flaggedEntries[index].store));
    return weightedCounts.reduce((sum, count) => sum + count, 0) <= maxCount;
  });
}

/**
 * Reports whether a comparison leaves out little beside the compared hours of an open day. Sales without an hour are
 * on neither side until it closes, and the bounds of the earlier side show how much those can be.
 * @type {(total: Row, comparison: Comparison) => boolean}
 */
function hasNarrowEarlierSide(total, comparison) {
  const { value, high } = readFigure(total, { measure: MEASURES.sales, statistic: '_previous_total', comparison });
  return (high ?? 0) - (value ?? 0) <= MAX_FOLDED_SHARE * (value ?? 0);
}

/**
 * Flags the values, shares and changes of each row that need no sign for lacking bounds; readFigure reads the flags.
 * Under a product filter no row has one, since its folded amounts are unknown.
 * @type {(batch: Batch, scope: Scope, catalog: Catalog, getWeight: (store: Store) => number) => void}
 */
export function flagMinorDoubts({ results, batchStores }, scope, catalog, getWeight) {
  if (scope.hasProductFilter) return;
  /** @type {(entries: StoreCoverage[], ranges: DayRange[]) => boolean} */
  const hasMinorDoubt = (entries, ranges) => hasFewDoubtfulDays(entries, ranges, getWeight);
  // Days that have not begun must not dilute the share.
  const today = [catalog.ranges.today.to, catalog.latestDay].sort()[1];
  const elapsedRange = { from: scope.from, to: [scope.to, today].sort()[0] };
  const range = elapsedRange.to < scope.from ? scope : elapsedRange;
  const ranges = [range, ...scope.comparisons.map(({ days }) => shiftRange(range, -days))];
  /** @param {Filter} filter */
  function selectEntries(filter) {
    const passesFilter = compileFilter(filter, LOCATIONS);
    return batchStores.filter((entry) => passesFilter(entry.store) && isExpected(entry, scope));
  }
  const { totals, returnDate, series, control, location, product, heatStores, heatHours } = results;
  if (totals.error || control?.error) return;
  /** @param {Result} result */
  const isComparable = ({ total }) => scope.comparisons.every((comparison) => hasNarrowEarlierSide(total, comparison));
  /** @type {(row: Row | undefined, isMinor: boolean, isChangeMinor?: boolean, isShareMinor?: boolean) => void} */
  function flagRow(row, isMinor, isChangeMinor = isComparable(totals), isShareMinor = true) {
    if (!row || !isMinor) return;
    row.has_minor_value_doubt = 1;
    row.has_minor_change_doubt = Number(isChangeMinor);
    row.has_minor_share_doubt = Number(isShareMinor);
  }
  const stores = selectEntries(scope.filter);
  const isMinor = hasMinorDoubt(stores, ranges);
  for (const result of [totals, returnDate, series]) flagRow(result?.total, isMinor);
  if (control)
    flagRow(control.total, hasMinorDoubt(selectEntries(getControlFilter(scope)), ranges), isComparable(control));

  if (location?.rows.length) {
    const { filter, level } = resolveBoard(scope, catalog, LOCATIONS);
    const entries = selectEntries(filter);
    const entriesByMember = Map.groupBy(entries, ({ store }) => listMemberIDs(store, level)[0] ?? null);
    const isTotalMinor = hasMinorDoubt(entries, ranges);
    flagRow(location.total, isTotalMinor);
    // A small store folds far more of its hours than the total shows. Only enough closed days outweigh that.
    const isChangeMinor = isComparable(totals) && (level !== 'store' || countDays(range) >= MIN_STORE_DAY_COUNT);
    for (const { labels, row } of location.rows) {
      flagRow(row, hasMinorDoubt(entriesByMember.get(labels[0]) ?? entries, ranges), isChangeMinor, isTotalMinor);
    }
  }

  const { column, isRatio } = scope.measure;
  if (product?.rows.length && !product.query.filter.category) {
    // The folded row has no footfall and no ratio, so those keep their signs.
    const foldedRow = product.rows.find(({ labels }) => labels[0] === null)?.row;
    const foldedAmount = foldedRow ? Math.abs((!isRatio && foldedRow[column]) || Number.POSITIVE_INFINITY) : 0;
    flagRow(product.total, isMinor);
    for (const { row } of product.rows) {
      flagRow(row, isMinor && (row === foldedRow || foldedAmount <= MAX_FOLDED_SHARE * (row[column] ?? 0)));
    }
  }

  const hourRowsByStore = Map.groupBy(heatHours?.rows ?? [], ({ labels }) => labels[0]);
  for (const { labels, row } of heatStores?.rows ?? []) {
    const entries = stores.filter(({ store }) => store.id === labels[0]);
    const isDayMinor = hasMinorDoubt(entries, [heatStores.query]);
    flagRow(row, isDayMinor);
    const hourRows = (hourRowsByStore.get(labels[0]) ?? []).filter(({ labels: [, hour] }) => hour !== null);
    const hourlessAmount = hourRows.reduce((rest, hour) => rest - (hour.row[column] ?? 0), row[column] ?? 0);
    if (!isDayMinor || isRatio || Math.abs(hourlessAmount) > MAX_FOLDED_SHARE * (row[column] ?? 0)) continue;
    for (const hour of hourRows) hour.row.has_minor_folding = 1;
  }
}
