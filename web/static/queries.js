// Builds the one batch that answers a view. This module and its imports use no DOM and no library, so that a test can
// compare their output with the requests of the storm benchmark.

import {
  ATTRIBUTE_PREFIX,
  compileFilter,
  getHierarchy,
  LOCATIONS,
  PRODUCTS,
  pickDimensions,
  pickHierarchy,
  searchMembers,
} from './catalog.js';
import { addDays } from './dates.js';
import { getColumnName, MEASURES, OWN_DAYS, OWN_RATE } from './measures.js';
import { addOperandColumns } from './precision.js';

export const HEAT_PAGE_SIZE = 20;
export const MAX_SEARCH_MATCHES = 500;
const DEFAULT_STORE_LIMIT = 200;
const MAX_STORE_COUNT = 65_535;

/**
 * Reports whether the view compares returns by sale date that are still arriving. The earlier period has had longer to
 * collect its own, so that comparison would show a fall on a steady chain.
 * @type {(scope: Scope, catalog: Catalog) => boolean}
 */
export function awaitsReturns({ to, options, comparisons }, catalog) {
  const lastReturnDay = addDays(to, catalog.correction_window_days);
  return comparisons.length > 0 && options.refund_basis === 'sale_date' && lastReturnDay > catalog.latestDay;
}

/**
 * Returns the scope of the chart and the tables, which do not compare a measure that awaits returns.
 * @type {(scope: Scope, catalog: Catalog) => Scope}
 */
export const getPanelScope = (scope, catalog) =>
  scope.measure.hasReturns && awaitsReturns(scope, catalog) ? { ...scope, comparisons: [] } : scope;

/**
 * Returns the fields that show whether a category has lost or gained its own cells in the first comparison.
 * @type {(scope: Scope, dimension: string) => Field[]}
 */
export const listOwnRateFields = ({ comparisons: [comparison] }, dimension) =>
  comparison && dimension === 'category'
    ? ['_previous', '_current'].map((statistic) => ({ measure: OWN_RATE, statistic, comparison }))
    : [];

/** @param {string} text A URL parameter. Anything but a positive integer gives 0. */
const parseCount = (text) => Math.min(Math.max(Number.parseInt(text, 10) || 0, 0), MAX_STORE_COUNT);

/** @param {Scope} scope */
export const getHeatPage = (scope) => parseCount(scope.options.heat_page);

/**
 * Returns the result columns of fields, with the bounds that can differ from the value. canBeFolded says whether folded
 * cells can be partly inside a row. A comparison always has bounds, since it leaves out the day cells of an open day.
 * @type {(fields: Field[], canBeFolded: boolean) => string[]}
 */
function listColumnNames(fields, canBeFolded) {
  const names = fields.flatMap((field) => {
    const hasBounds = ![OWN_DAYS, OWN_RATE].includes(field.measure) && (canBeFolded || field.comparison);
    return (hasBounds ? ['', '_low', '_high'] : ['']).map((bound) => getColumnName(field, bound));
  });
  return [...new Set(names)];
}

/**
 * Returns the fields of a total or of a point in the chart.
 * @type {(scope: Scope, measure: Measure) => Field[]}
 */
function listSummaryFields({ comparisons }, measure) {
  const statistics = ['_change_bp', '_total_change_bp', '_previous_total', '_current_total'];
  const fields = comparisons.flatMap((comparison) =>
    statistics.map((statistic) => ({ measure, statistic, comparison })),
  );
  return [{ measure }, ...fields];
}

/**
 * Returns the columns of the table that has one row per member of dimension.
 * @type {(scope: Scope, dimension: string) => TableColumn[]}
 */
export function listTableColumns({ measure, comparisons, hasProductFilter }, dimension) {
  const hasWholeBaskets = getHierarchy(dimension) !== PRODUCTS && !hasProductFilter;
  const ratioNames = hasWholeBaskets ? ['basket', 'return_rate'] : [];
  const ratios = ratioNames.map((id) => ({ id, label: MEASURES[id].label, measure: MEASURES[id] }));
  return [
    { id: 'value', label: measure.label, measure },
    ...(measure.isRatio ? [] : [{ id: 'share', label: 'Share', measure, statistic: '_share_bp' }]),
    ...ratios.filter((column) => column.measure !== measure),
    ...(dimension === 'category' ? [{ id: 'own_days', label: OWN_DAYS.label, measure: OWN_DAYS }] : []),
    ...comparisons.flatMap((comparison) => [
      { id: `change${comparison.suffix}`, label: 'Like for like', measure, statistic: '_change_bp', comparison },
      { id: `total_change${comparison.suffix}`, label: 'Total', measure, statistic: '_total_change_bp', comparison },
      { id: `amount${comparison.suffix}`, label: 'Amount', measure, statistic: '_total_change', comparison },
    ]),
  ];
}

/** @type {(catalog: Catalog, hierarchy: Hierarchy) => string[]} */
export const listLevels = (catalog, hierarchy) => [
  hierarchy.parent,
  hierarchy.child,
  ...(hierarchy === LOCATIONS ? catalog.attributeDimensions : []),
];

/** @param {Filter} filter */
const selectsOnlyOneStore = (filter) =>
  filter.store?.length === 1 && Object.keys(pickHierarchy(filter, LOCATIONS)).length === 1;

/**
 * Resolves a leaderboard's level, filter, columns and order.
 * @param {Scope} scope
 * @param {Catalog} catalog
 * @param {Hierarchy} hierarchy
 */
export function resolveBoard(scope, catalog, hierarchy) {
  const { name, parent, child } = hierarchy;
  const { options } = scope;
  const searchText = options[`${name}_search`].trim();
  const selectedLevel = listLevels(catalog, hierarchy).find((level) => level === options[`${name}_level`]);
  // A page of one store reads no other, so that only this store's releases change it.
  const hidesOtherStores =
    hierarchy === LOCATIONS &&
    selectsOnlyOneStore(scope.filter) &&
    (selectedLevel ?? child) === child &&
    !searchText &&
    !options.other_stores;
  const level = searchText || hidesOtherStores ? child : (selectedLevel ?? parent);

  // Any other board ignores the selection at its level, so that siblings stay listed.
  const ignoredDimensions = hierarchy === LOCATIONS && options.other_stores ? [level, child] : [level];
  const filter = pickDimensions(
    scope.filter,
    (dimension) => hidesOtherStores || !ignoredDimensions.includes(dimension),
  );
  const namedMembers = searchText ? searchMembers(catalog, child, searchText) : null;
  const matches = namedMembers?.filter(compileFilter(filter, hierarchy));
  if (matches) filter[child] = matches.slice(0, MAX_SEARCH_MATCHES).map((member) => member.id);
  const outsideCount = (namedMembers?.length ?? 0) - (matches?.length ?? 0);

  // The share of a search result would be its share of the matches.
  const columns = listTableColumns(scope, level).filter(({ id }) => id !== 'share' || !filter[level]);
  const rank = scope.comparisons.length > 0 ? options[`${name}_rank`] : 'value';
  const sort = { gain: '-change', loss: 'change' }[rank] ?? options[`${name}_sort`];
  const sortColumn = columns.find(({ id }) => id === sort.replace(/^-/, '')) ?? columns[0];
  const isAscending = sort === sortColumn.id;
  // A ranking follows the change that the bounds prove, which exists even where the change itself is null.
  // The aggregator ranks a change without any bound by its value.
  const sortBound = { gain: '_low', loss: '_high' }[rank] ?? '';
  return {
    level,
    filter,
    columns,
    rank,
    sortColumn,
    sortBound,
    isAscending,
    searchText,
    matchCount: matches?.length,
    outsideCount,
    hidesOtherStores,
  };
}

/** @type {(filter: Filter) => Query['filter']} */
export function buildQueryFilter(filter) {
  const attributes = Object.entries(filter)
    .filter(([dimension]) => dimension.startsWith(ATTRIBUTE_PREFIX))
    .map(([dimension, values]) => [dimension.slice(ATTRIBUTE_PREFIX.length), values]);
  return {
    ...pickDimensions(filter, (dimension) => !dimension.startsWith(ATTRIBUTE_PREFIX)),
    attribute: attributes.length > 0 ? Object.fromEntries(attributes) : undefined,
  };
}

/** @type {(scope: Scope, filter: Filter, columns: string[]) => Query} */
function buildQuery({ from, to, options }, filter, columns) {
  const queryFilter = buildQueryFilter(filter);
  return { from, to, filter: queryFilter, columns, refund_basis: options.refund_basis, allow_partial: true };
}

/** @type {(scope: Scope, filter: Filter, columns: string[]) => Query} */
function buildComparedQuery(scope, filter, columns) {
  const [first, second] = scope.comparisons;
  return { ...buildQuery(scope, filter, columns), compare_days: first?.days, also_compare_days: second?.days };
}

/** @type {(scope: Scope, filter: Filter) => Query} */
function buildTotalsQuery(scope, filter) {
  const fields = Object.values(MEASURES).flatMap((measure) => listSummaryFields(scope, measure));
  const comparedSales = scope.comparisons.map(({ suffix }) => `sales_cents_current${suffix}`);
  const columns = [...listColumnNames(fields, scope.hasProductFilter), ...comparedSales, 'folded_sales_cents'];
  return buildComparedQuery(scope, filter, columns);
}

/**
 * Returns the query for the totals' changes by return date, on which both periods are complete.
 * @type {(scope: Scope) => Query}
 */
function buildReturnDateQuery(scope) {
  const measures = Object.values(MEASURES).filter(({ hasReturns }) => hasReturns);
  const fields = measures.flatMap((measure) => listSummaryFields(scope, measure));
  return { ...buildComparedQuery(scope, scope.filter, listColumnNames(fields, false)), refund_basis: 'return_date' };
}

/** @type {(scope: Scope) => Query} */
function buildSeriesQuery(scope) {
  const { grain, options } = scope;
  const fields = options.series === 'table' ? listTableColumns(scope, grain) : listSummaryFields(scope, scope.measure);
  const columns = listColumnNames(fields, scope.hasProductFilter || grain === 'hour');
  return { ...buildComparedQuery(scope, scope.filter, columns), group_by: [grain] };
}

/** @type {(scope: Scope, catalog: Catalog, hierarchy: Hierarchy) => Query | null} */
function buildBoardQuery(scope, catalog, hierarchy) {
  const board = resolveBoard(scope, catalog, hierarchy);
  const { level, filter, columns, sortColumn, sortBound, isAscending, matchCount } = board;
  if (matchCount === 0) return null;
  const names = listColumnNames(columns, scope.hasProductFilter || hierarchy === PRODUCTS);
  names.push(...listColumnNames(listOwnRateFields(scope, level), false));
  // Shares are rounded to basis points, so those of thousands of stores tie. Their amounts have the same order.
  const orderField = sortColumn.statistic === '_share_bp' ? { measure: sortColumn.measure } : sortColumn;
  return {
    ...buildComparedQuery(scope, filter, names),
    group_by: [level],
    order_by: (isAscending ? '' : '-') + getColumnName(orderField, sortBound),
    limit: level === 'store' ? parseCount(scope.options.store_limit) || DEFAULT_STORE_LIMIT : undefined,
  };
}

/**
 * Returns the query for one page of stores, which has index firstIndex in the batch, and the query for their hours.
 * @type {(scope: Scope, problemStoreIDs: string[], firstIndex: number) => Record<string, Query>}
 */
function buildHeatQueries(scope, problemStoreIDs, firstIndex) {
  const { measure, heatDay, hasProductFilter } = scope;
  const offset = getHeatPage(scope) * HEAT_PAGE_SIZE;
  const isProblemsOnly = scope.options.heat_order === 'coverage';
  const storeIDs = problemStoreIDs.slice(offset, offset + HEAT_PAGE_SIZE);
  if (isProblemsOnly && storeIDs.length === 0) return {};

  const filter = isProblemsOnly ? { ...scope.filter, store: storeIDs } : scope.filter;
  const query = {
    ...buildQuery(scope, filter, listColumnNames([{ measure }], hasProductFilter)),
    from: heatDay,
    to: heatDay,
  };
  const page = { order_by: `-${measure.column}`, limit: HEAT_PAGE_SIZE, offset: isProblemsOnly ? 0 : offset };
  const heatStores = { ...query, group_by: ['store'], ...page };
  const columns = listColumnNames([{ measure }], true); // A day cell can belong to any hour.
  return {
    heatStores,
    heatHours: { ...query, columns, group_by: ['store', 'hour_of_day'], stores_of: firstIndex },
    // The stores without a row follow the others, so a later page needs to know which ones had a row.
    ...(page.offset > 0 && { heatEarlierStores: { ...heatStores, offset: 0, limit: page.offset } }),
  };
}

/**
 * Returns the filter of the control stores. If stores or store groups are the test, every other filter narrows both
 * sides. Otherwise the selected regions or attribute values are the test, and do not apply to the control.
 * @type {(scope: Scope) => Filter}
 */
export function getControlFilter({ filter, options }) {
  const { store, store_group, ...others } = filter;
  return { ...(store || store_group ? others : pickHierarchy(others, PRODUCTS)), store_group: [options.control] };
}

/**
 * Returns the view's queries by name, in batch order. problemStoreIDs, from the previous answer, lists the stores of a
 * heat map that shows only problems.
 * @type {(scope: Scope, catalog: Catalog, problemStoreIDs?: string[]) => Record<string, Query>}
 */
export function buildQueries(scope, catalog, problemStoreIDs = []) {
  const panelScope = getPanelScope(scope, catalog);
  /** @type {Record<string, Query>} */
  const queries = { totals: buildTotalsQuery(scope, scope.filter), series: buildSeriesQuery(panelScope) };
  for (const hierarchy of [LOCATIONS, PRODUCTS]) {
    const query = buildBoardQuery(panelScope, catalog, hierarchy);
    if (query) queries[hierarchy.name] = query;
  }
  // Returns by return date have no category.
  if (awaitsReturns(scope, catalog) && !scope.hasProductFilter) queries.returnDate = buildReturnDateQuery(scope);
  if (scope.options.control) queries.control = buildTotalsQuery(scope, getControlFilter(scope));
  return { ...queries, ...buildHeatQueries(scope, problemStoreIDs, Object.keys(queries).length) };
}

/**
 * Returns the body of POST /v1/batch.
 * @type {(queries: Record<string, Query>, catalog: Catalog) => string}
 */
export const encodeBatch = (queries, catalog) =>
  JSON.stringify({ queries: Object.values(queries).map(addOperandColumns), known_revision: catalog.chain_revision });
