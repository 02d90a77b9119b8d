// The points of the time series.

import { ABSENCES, classifyStore, listPartialComparisons } from './coverage.js';
import {
  addDays,
  formatHour,
  formatRange,
  formatShortDay,
  getBusinessHour,
  getFirstHour,
  getLastHour,
  getStartHour,
  getWeekday,
  HOURS,
  listDays,
  overlapsRange,
} from './dates.js';
import { checkZero } from './figures.js';
import { getBucket, getWeekdayIndex } from './grains.js';

/**
 * Groups the stores whose coverage is the same at every hour, so that a point costs its cohorts and not its stores.
 * @type {(stores: StoreCoverage[], range: DayRange) => StoreCoverage[][]}
 */
function listCohorts(stores, range) {
  const cohorts = Map.groupBy(stores, ({ store, version, states, missingFrom, gaps, unverifiedDays }) => {
    // Dates outside range are left out of the key: nearly every store has its own opening date.
    const opened = store.opened && store.opened > range.from ? store.opened : '';
    const closed = store.closed && store.closed < range.to ? store.closed : '';
    let key = `${version === null} ${states.includes('behind')} ${missingFrom} ${store.start_hour} ${opened} ${closed}`;
    for (const { from, start_hour } of store.calendar ?? []) key += ` ${from}${start_hour}`;
    for (const { from, to, reason } of gaps) key += ` ${from}${to}${reason}`;
    if (states.includes('unverified')) key += ` unverified ${unverifiedDays?.map(({ from, to }) => from + to)}`;
    for (const closure of [...(store.closures ?? []), ...(store.weekly_closures ?? [])]) {
      if (overlapsRange(closure, range)) key += ` ${closure.from}${closure.to}${closure.weekday}`;
    }
    return key;
  });
  return [...cohorts.values()];
}

/** @type {(day: string, store: Store, hour: string) => boolean} Reports whether a business day has a local hour. */
const containsHour = (day, store, hour) => getFirstHour(day, store) <= hour && hour <= getLastHour(day, store);

/**
 * Counts the stores that trade on day, and those that have not reported a local hour, or by default its last hour.
 * @type {(cohorts: StoreCoverage[][], day: string, hour?: string) => PointCoverage}
 */
function measureCoverage(cohorts, day, hour) {
  const counts = Object.fromEntries(Object.keys(ABSENCES).map((reason) => [reason, 0]));
  for (const cohort of cohorts) {
    const { store } = cohort[0];
    let localHour = hour ?? getLastHour(day, store);
    if (hour && !containsHour(day, store, hour)) {
      localHour = getBusinessHour(day, Number(hour.slice(11)), getStartHour(day, store));
    }
    counts[classifyStore(cohort[0], { from: day, to: day }, localHour)] += cohort.length;
  }
  const missingCount = counts.unavailable + counts.missing + counts.unrecorded;
  const absence = Object.keys(counts).find((reason) => counts[reason] > 0) ?? 'closed';
  return { missingCount, storeCount: missingCount + counts.cleared + counts.unverified + counts.zero, absence };
}

/** @type {(scope: Scope, cohorts: StoreCoverage[][]) => Point[]} */
function listHours(scope, cohorts) {
  /** @type {Map<string, Point>} */
  const points = new Map();
  for (const day of listDays(scope)) {
    const stores = cohorts.map(([{ store }]) => store);
    const firstHours = new Set(stores.map((store) => getFirstHour(day, store)));
    for (const label of [day, addDays(day, 1)].flatMap((date) => HOURS.map((hour) => getBusinessHour(date, hour)))) {
      if (!stores.some((store) => containsHour(day, store, label))) continue;
      const tick = firstHours.has(label) && scope.dayCount > 1 ? formatShortDay(day) : `${label.slice(11)}:00`;
      const coverage = measureCoverage(cohorts, day, label);
      points.set(label, { label, tick, title: formatHour(label), from: day, to: day, ...coverage });
    }
  }
  return [...points.values()].sort((a, b) => (a.label < b.label ? -1 : 1));
}

/**
 * Returns one point per day or longer grain. A point of several days has the coverage of its worst day.
 * @type {(scope: Scope, cohorts: StoreCoverage[][], catalog: Catalog) => Point[]}
 */
function listBuckets(scope, cohorts, catalog) {
  const { grain } = scope;
  const days = listDays(scope);
  if (grain === 'day_of_week') days.sort((a, b) => getWeekdayIndex(catalog, a) - getWeekdayIndex(catalog, b));
  return [...Map.groupBy(days, (day) => getBucket(catalog, grain, day).label)].map(([label, bucketDays]) => {
    const range = { from: bucketDays[0], to: bucketDays[bucketDays.length - 1] };
    const [coverage] = bucketDays
      .map((day) => measureCoverage(cohorts, day))
      .sort((a, b) => b.missingCount - a.missingCount || b.storeCount - a.storeCount);
    const dates = (grain.startsWith('fiscal') ? `${label}: ` : '') + formatRange(range);
    const title = grain === 'day_of_week' ? `${getWeekday(range.from)}s (${bucketDays.length})` : dates;
    // The range can cut its first and last week, month or fiscal unit.
    const outerDays = grain === 'day_of_week' ? [] : [addDays(range.from, -1), addDays(range.to, 1)];
    const isCut = outerDays.some((day) => getBucket(catalog, grain, day).label === label);
    return { ...getBucket(catalog, grain, range.from), title, isCut, ...range, ...coverage };
  });
}

/**
 * Returns every point of the range, with its row if it has one.
 * @type {(props: PanelProps) => Point[]}
 */
export function listPoints({ results: { series }, stores, scope, catalog }) {
  const rows = new Map(series.rows.map(({ labels, row }) => [labels[0], row]));
  const cohorts = listCohorts(stores, scope);
  // Any hour can have sales in the row without an hour, or among those that an open day withholds.
  const canBeFolded =
    rows.has(null) || series.has_unbounded_rows || stores.some(({ states }) => states.includes('withholding'));
  // A late posting takes sales from a day, and the reply does not say from which.
  const canBeMoved = stores.some(({ states }) => states.includes('posted_late'));
  const points = scope.grain === 'hour' ? listHours(scope, cohorts) : listBuckets(scope, cohorts, catalog);
  const [finishedComparisons, unfinishedComparisons] = [false, true].map((isUnfinished) =>
    listPartialComparisons(stores, scope, isUnfinished),
  );
  return points.map((point) => {
    const row = rows.get(point.label);
    // An hour that no store has reported still has a row of bounds if its day has a folded cell.
    const isUnreported = point.missingCount >= Math.max(point.storeCount, 1) && !row?.[scope.measure.column];
    const shownRow = isUnreported ? undefined : row;
    const reportedAbsence = canBeMoved && point.absence === 'zero' ? 'moved' : point.absence;
    const absence = canBeFolded && point.missingCount < point.storeCount / 2 ? 'folded' : reportedAbsence;
    return {
      ...point,
      partialComparisons: point.missingCount > 0 ? unfinishedComparisons : finishedComparisons,
      row: shownRow,
      absence: checkZero(absence, shownRow, scope.measure),
    };
  });
}
