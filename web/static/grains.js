// The time dimensions of the chart, and the result label of a day in each.

import {
  addDays,
  containsDay,
  countDays,
  formatMonth,
  formatMonthDay,
  formatShortDay,
  getWeekday,
  shiftRange,
} from './dates.js';
import { formatCount } from './measures.js';

const MAX_HOURLY_DAYS = 31;

/** @type {Record<string, string>} The grain whose first days a named range selects. */
const TO_DATE_GRAINS = {
  week_to_date: 'week',
  month_to_date: 'month',
  period_to_date: 'fiscal_period',
  quarter_to_date: 'fiscal_quarter',
  year_to_date: 'fiscal_year',
};

/** @type {Record<string, string>} */
export const GRAINS = {
  hour: 'local hour',
  day: 'day',
  day_of_week: 'day of the week',
  week: 'week',
  month: 'month',
  fiscal_week: 'fiscal week',
  fiscal_period: 'fiscal period',
  fiscal_quarter: 'fiscal quarter',
  fiscal_year: 'fiscal year',
};

/** @type {(catalog: Catalog, day: string) => (FiscalPeriod & { week: number }) | undefined} */
export function getFiscalDate(catalog, day) {
  const period = catalog.fiscal_periods.findLast((candidate) => containsDay(candidate, day));
  if (!period) return undefined;
  return { ...period, week: period.first_week + Math.floor((countDays({ from: period.from, to: day }) - 1) / 7) };
}

/** @type {(catalog: Catalog, grain: string, range: DayRange) => boolean} */
export function isGrainAvailable(catalog, grain, range) {
  if (grain === 'hour') return countDays(range) <= MAX_HOURLY_DAYS;
  return !grain.startsWith('fiscal_') || [range.from, range.to].every((day) => getFiscalDate(catalog, day));
}

/**
 * Returns the index of day in the chain's week, from 0 to 6. Every fiscal period starts a week.
 * @type {(catalog: Catalog, day: string) => number}
 */
export const getWeekdayIndex = (catalog, day) =>
  (((countDays({ from: catalog.fiscal_periods[0].from, to: day }) - 1) % 7) + 7) % 7;

/**
 * Returns the label of the result row that holds day, and its text on the chart's axis.
 * @type {(catalog: Catalog, grain: string, day: string) => { label: string, tick: string }}
 */
export function getBucket(catalog, grain, day) {
  if (grain === 'day') return { label: day, tick: formatShortDay(day) };
  if (grain === 'day_of_week') return { label: getWeekday(day).toLowerCase(), tick: getWeekday(day).slice(0, 3) };
  if (grain === 'month') return { label: day.slice(0, 7), tick: `${formatMonth(day)} ${day.slice(0, 4)}` };
  if (grain === 'week') {
    const firstDay = addDays(day, -getWeekdayIndex(catalog, day));
    return { label: firstDay, tick: formatMonthDay(firstDay) };
  }
  const { year, quarter, period, week } = getFiscalDate(catalog, day) ?? {};
  const suffix = {
    fiscal_week: `-W${String(week).padStart(2, '0')}`,
    fiscal_period: `-P${String(period).padStart(2, '0')}`,
    fiscal_quarter: `-Q${quarter}`,
  }[grain];
  const label = `FY${year}${suffix ?? ''}`;
  return { label, tick: label };
}

/**
 * Returns the grain of which range is exactly one month, or one fiscal week, period, quarter or year.
 * @type {(catalog: Catalog, range: DayRange) => string | undefined}
 */
function findWholeGrain(catalog, { from, to }) {
  const outerRange = { from: addDays(from, -1), to: addDays(to, 1) };
  return ['fiscal_week', 'fiscal_period', 'fiscal_quarter', 'fiscal_year', 'month'].find((grain) => {
    const days = [outerRange.from, from, to, outerRange.to];
    const [before, first, last, after] = days.map((day) => getBucket(catalog, grain, day).label);
    return isGrainAvailable(catalog, grain, outerRange) && before !== first && first === last && last !== after;
  });
}

/**
 * Returns the dates of the week, month or fiscal unit that holds day. grain must be available on day.
 * @type {(catalog: Catalog, grain: string, day: string) => DayRange}
 */
function getBucketRange(catalog, grain, day) {
  const { label } = getBucket(catalog, grain, day);
  const [from, to] = [-1, 1].map((direction) => {
    let end = day;
    while (getBucket(catalog, grain, addDays(end, direction)).label === label) end = addDays(end, direction);
    return end;
  });
  return { from, to };
}

/**
 * Returns the grain of a range to date, or of one that was stepped from it. The dates alone do not tell: the first days
 * of a period are also those of a week.
 * @type {(catalog: Catalog, scope: Scope) => string | undefined}
 */
function findToDateGrain(catalog, scope) {
  const grain = TO_DATE_GRAINS[scope.options.range];
  if (!grain || !isGrainAvailable(catalog, grain, scope)) return undefined;
  const bucket = getBucketRange(catalog, grain, scope.from);
  return bucket.from === scope.from && scope.to <= bucket.to ? grain : undefined;
}

/**
 * Returns a name such as "FY2026-P11" or "FY2026-P11, first 5 days", or an empty string.
 * @type {(catalog: Catalog, scope: Scope) => string}
 */
export function nameRange(catalog, scope) {
  const toDateGrain = findToDateGrain(catalog, scope);
  const grain = toDateGrain ?? findWholeGrain(catalog, scope);
  if (!grain) return '';
  const name = (grain === 'week' ? 'Week of ' : '') + getBucket(catalog, grain, scope.from).tick;
  return toDateGrain ? `${name}, first ${formatCount(scope.dayCount, 'day')}` : name;
}

/**
 * Returns the changes that select the range before (direction -1) or after (1) that of scope. That is the adjacent
 * month or fiscal unit if the range is one, the same days of the adjacent one if it is a range to date, and otherwise
 * as many days.
 * @type {(catalog: Catalog, scope: Scope, direction: number) => ViewChanges}
 */
export function stepRange(catalog, scope, direction) {
  const toDateGrain = findToDateGrain(catalog, scope);
  const grain = toDateGrain ?? findWholeGrain(catalog, scope);
  const bucket = grain ? getBucketRange(catalog, grain, scope.from) : scope;
  const day = addDays(direction < 0 ? bucket.from : bucket.to, direction);
  if (!grain || !isGrainAvailable(catalog, grain, { from: day, to: day })) {
    return shiftRange(scope, direction * scope.dayCount);
  }
  const { from, to } = getBucketRange(catalog, grain, day);
  if (!toDateGrain) return { from, to };
  const { range } = scope.options;
  if (from === catalog.ranges[range].from) return { from: '', to: '' };
  const lastDay = addDays(from, countDays(catalog.ranges[range]) - 1);
  return { range, from, to: containsDay({ from, to }, lastDay) ? lastDay : to };
}
