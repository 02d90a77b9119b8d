// The view is everything that the analyst has selected. It is stored in the URL's query string.

import { ATTRIBUTE_PREFIX } from './catalog.js';
import { addDays, containsDay, countDays, isValidDay, shiftRange } from './dates.js';
import { GRAINS, getWeekdayIndex, isGrainAvailable } from './grains.js';
import { capitalizeText, MEASURES } from './measures.js';

export const MAX_RANGE_DAYS = 1500;

/** The values of the range parameter. The catalog has their dates. */
export const NAMED_RANGES = {
  today: 'Today',
  yesterday: 'Yesterday',
  week_to_date: 'Week to date',
  last_week: 'Last week',
  month_to_date: 'Month to date',
  last_month: 'Last month',
  period_to_date: 'Fiscal period to date',
  last_period: 'Last fiscal period',
  quarter_to_date: 'Fiscal quarter to date',
  last_quarter: 'Last fiscal quarter',
  year_to_date: 'Fiscal year to date',
  last_year: 'Last fiscal year',
};

/** The range parameter also takes these names of the API, which end yesterday or with last week. */
const COUNTED_RANGE = /^last_([1-9]\d{0,2})_(day|week)s$/;

/** The long presets are whole weeks, because stores name most slow categories only once a week. */
export const WEEK_RANGES = ['last_4_weeks', 'last_13_weeks', 'last_52_weeks'];

/** The values of the days parameter. These ranges end on the latest day with data. */
const ROLLING_DAY_COUNTS = ['1', '7', '28', '91', '364'];

/** @param {string} name A value of the range parameter. */
export const formatRangeName = (name) =>
  NAMED_RANGES[/** @type {'today'} */ (name)] ?? capitalizeText(name.replaceAll('_', ' '));

/**
 * Returns the dates of a value of the range parameter, as the API resolves it.
 * @type {(name: string, catalog: Catalog) => DayRange | undefined}
 */
export function resolveRangeName(name, catalog) {
  const [, count, unit] = name.match(COUNTED_RANGE) ?? [];
  if (!unit) return catalog.ranges[name];
  const today = catalog.ranges.today.to;
  const end = unit === 'week' ? addDays(today, -getWeekdayIndex(catalog, today)) : today;
  return { from: addDays(end, -Number(count) * (unit === 'week' ? 7 : 1)), to: addDays(end, -1) };
}

/** @type {Record<string, string>} */
export const COMPARISONS = {
  7: 'a week earlier',
  364: 'a year earlier',
  both: 'a week and a year earlier',
  previous: 'the weeks before',
  none: 'nothing',
};

/**
 * The allowed values of each enumerated parameter. The first is the default, which the URL omits.
 * @type {Record<string, string[]>}
 */
export const CHOICES = {
  days: ['7', ...ROLLING_DAY_COUNTS],
  range: ['', ...Object.keys(NAMED_RANGES)],
  measure: Object.keys(MEASURES),
  grain: ['', ...Object.keys(GRAINS)],
  compare: Object.keys(COMPARISONS),
  refund_basis: ['sale_date', 'return_date'],
  series: ['chart', 'table'],
  bounds: ['hidden', 'shown'],
  details: ['hidden', 'shown'],
  location_rank: ['value', 'gain', 'loss'],
  product_rank: ['value', 'gain', 'loss'],
  heat_order: ['value', 'coverage'],
  coverage: ['closed', 'open'],
  explain: ['closed', 'open'],
  live: ['on', 'off'],
};
const DATES = ['from', 'to', 'heat_day'];
const BOARD_TEXTS = ['level', 'search', 'sort'].flatMap((name) => [`location_${name}`, `product_${name}`]);
const TEXTS = [
  ...BOARD_TEXTS,
  'store_limit',
  'other_stores',
  'control',
  'coverage_search',
  'heat_page',
  'page',
  'estimate',
  'stock_outs',
  'health_problem',
  'health_search',
];
const OPTIONS = [...Object.keys(CHOICES), ...DATES, ...TEXTS];
const FILTERS = ['store_group', 'region', 'store', 'department', 'category'];

/** @type {(search: string) => View} */
export function parseView(search) {
  const parameters = new URLSearchParams(search);
  /** @type {View} */
  const view = { options: {}, filter: {}, invalidParameters: [], unknownParameters: [] };
  for (const name of OPTIONS) {
    const value = parameters.get(name) ?? '';
    const isChoice = (CHOICES[name]?.includes(value) ?? true) || (name === 'range' && COUNTED_RANGE.test(value));
    const isValid = DATES.includes(name) ? isValidDay(value) : isChoice;
    if (value && !isValid) view.invalidParameters.push([name, value]);
    view.options[name] = isValid ? value : (CHOICES[name]?.[0] ?? '');
  }
  for (const name of new Set(parameters.keys())) {
    const ids = parameters.getAll(name).filter(Boolean);
    const isFilter = FILTERS.includes(name) || name.startsWith(ATTRIBUTE_PREFIX);
    if (isFilter && ids.length > 0) view.filter[name] = ids;
    if (!isFilter && !OPTIONS.includes(name)) view.unknownParameters.push(name);
  }
  return view;
}

/**
 * Returns the query string search with changes applied.
 * @type {(search: string, changes: ViewChanges) => string}
 */
export function applyChanges(search, changes) {
  const parameters = new URLSearchParams(search);
  // Explicit dates replace a preset, and any other change can reorder the heat map's pages.
  const impliedChanges = {
    ...(!('page' in changes) && { heat_page: '' }),
    ...(changes.from && { range: '', days: '' }),
  };
  for (const [name, values] of Object.entries({ ...impliedChanges, ...changes })) {
    parameters.delete(name);
    for (const value of [values].flat()) {
      if (value && value !== CHOICES[name]?.[0]) parameters.append(name, value);
    }
  }
  parameters.sort();
  return parameters.toString();
}

/** @type {(view: View, catalog: Catalog) => DayRange} */
function resolveRange({ options: { from, to, range, days } }, catalog) {
  const { latestDay } = catalog;
  if (from || to) return { from: from || to, to: to || from };
  return resolveRangeName(range, catalog) ?? { from: addDays(latestDay, 1 - Number(days)), to: latestDay };
}

/** @type {(choice: string, range: DayRange) => Comparison[]} */
function listComparisons(choice, range) {
  const names = { none: [], both: ['7', '364'] }[choice] ?? [choice];
  return names.map((name, index) => {
    // Every offset is whole weeks, so that weekdays match.
    const days = Number(name) || Math.ceil(countDays(range) / 7) * 7;
    const label = COMPARISONS[days] ?? `${days / 7} weeks earlier`;
    return { ...shiftRange(range, -days), days, label, suffix: index === 0 ? '' : '_2' };
  });
}

/** @type {(view: View, catalog: Catalog) => Scope} */
export function resolveView(view, catalog) {
  const { options, filter } = view;
  const range = resolveRange(view, catalog);
  const dayCount = countDays(range);
  const grain = options.grain || (dayCount <= 7 ? 'hour' : 'day');
  // The heat map's default is the last day that has ended, if the range has one.
  const heatDays = [options.heat_day, addDays(catalog.latestDay, -1), catalog.latestDay];
  return {
    ...view,
    ...range,
    dayCount,
    grain: isGrainAvailable(catalog, grain, range) ? grain : 'day',
    heatDay: heatDays.find((day) => containsDay(range, day)) ?? range.to,
    measure: MEASURES[options.measure],
    comparisons: listComparisons(options.compare, range),
    showsDetails: options.details === 'shown',
    hasProductFilter: Boolean(filter.department || filter.category),
    hasBaskets: filter.category ? filter.category.length === 1 : !filter.department,
  };
}

/**
 * Returns the reason why the page cannot show range, or an empty string.
 * @param {DayRange} range
 */
export function checkRange(range) {
  if (!isValidDay(range.from) || !isValidDay(range.to)) return 'Enter both dates in full.';
  if (range.to < range.from) return 'The last day is before the first day.';
  const dayCount = countDays(range);
  return dayCount > MAX_RANGE_DAYS ? `The range has ${dayCount} days. The limit is ${MAX_RANGE_DAYS}.` : '';
}

/**
 * Returns why a panel by hour or by product cannot show the measure of scope, or an empty string.
 * @type {(scope: Scope, detail: { hasHours?: boolean, hasCategories?: boolean, hasBaskets?: boolean }) => string}
 */
export function explainUndefinedMeasure(scope, { hasHours, hasCategories, hasBaskets = scope.hasBaskets }) {
  const { options, measure, hasProductFilter } = scope;
  if (measure.countsBaskets && !hasBaskets) {
    return `${measure.label} exists only for a single category, and for all products together.`;
  }
  if (options.refund_basis !== 'return_date' || !measure.hasReturns || measure === MEASURES.net) return '';
  if (hasCategories || hasProductFilter) {
    return 'Returns by return date have no category. Choose "Returns by sale date".';
  }
  return hasHours ? 'Returns by return date have no hour. See them by day, or choose "Returns by sale date".' : '';
}
