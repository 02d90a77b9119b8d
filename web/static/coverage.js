// What each store's coverage means for the figures.

import { existsDuring, getHierarchy, isTradingDuring, PRODUCTS } from './catalog.js';
import { formatHour, formatRange, getFirstHour, overlapsRange } from './dates.js';
import { formatInteger } from './measures.js';

/**
 * The states of a store, most severe first.
 * @type {Record<string, string>}
 */
export const STORE_STATES = {
  unavailable: 'Unavailable',
  behind: 'Behind',
  gap: 'May lack sales',
  unrecorded: 'Started later',
  cleared: 'Gap cleared',
  unverified: 'Unverified',
  replayed: 'Lacks categories',
  posted_late: 'Posted late',
  withholding: 'Day still open',
  current: 'Nothing overdue',
};
const SEVERITY = Object.keys(STORE_STATES);

/** @type {(gap: { reason: string }) => string} Returns a key of STORE_STATES. */
export function classifyGap({ reason }) {
  if (reason === 'before_recording') return 'unrecorded';
  return reason.startsWith('cleared') ? 'cleared' : 'gap';
}

/** @type {(entry: StoreCoverage, range: DayRange) => boolean} Reports whether the page counts and lists a store. */
export const isExpected = ({ store, states }, range) => states.length > 0 || isTradingDuring(store, range);

/** @param {StoreCoverage} entry */
export const getState = (entry) => entry.states[0] ?? 'current';

/** @type {(a: StoreCoverage, b: StoreCoverage) => number} */
export const compareSeverity = (a, b) => SEVERITY.indexOf(getState(a)) - SEVERITY.indexOf(getState(b));

/**
 * Reports whether a store needs attention. The other states occur in a healthy chain.
 * @param {StoreCoverage} entry
 */
export const hasProblem = (entry) => ['unavailable', 'behind', 'gap'].includes(getState(entry));

/**
 * The reasons for a figure without a value, in order of precedence among several stores.
 * @type {Record<string, string>}
 */
export const ABSENCES = {
  unavailable: 'Unavailable',
  missing: 'Not received',
  unrecorded: 'No data',
  folded: 'Folded or zero',
  cleared: 'Lost or zero',
  moved: 'Posted late or zero',
  unverified: 'Unknown or zero',
  unreleased: 'Not released yet',
  zero: '0',
  closed: 'Closed',
};

const UNREPORTED_REASONS = ['unavailable', 'missing', 'unrecorded'];

/**
 * Returns the reason why a store may lack sales in range from firstHour on, or "zero" if it lacks none.
 * @type {(entry: StoreCoverage, range: DayRange, firstHour?: string) => string}
 */
export function classifyStore(entry, range, firstHour = getFirstHour(range.from, entry.store)) {
  // A store can trade despite a closure, so only its release proves that it did not.
  const isOverdue = entry.version === null || (entry.states.includes('behind') && entry.missingFrom <= firstHour);
  if (!(isOverdue ? existsDuring : isTradingDuring)(entry.store, range)) return 'closed';
  if (entry.version === null) return 'unavailable';
  const gap = entry.gaps.find((candidate) => overlapsRange(candidate, range) && classifyGap(candidate) !== 'cleared');
  if (gap?.reason === 'before_recording') return 'unrecorded';
  if (gap || entry.missingFrom <= firstHour) return 'missing';
  // Clearing a silence accepts that nothing was sold. Clearing any other gap accepts a loss.
  if (entry.gaps.some((loss) => loss.reason === 'cleared' && overlapsRange(loss, range))) return 'cleared';
  const isUnverified = entry.unverifiedDays?.some((days) => overlapsRange(days, range));
  return (isUnverified ?? entry.states.includes('unverified')) ? 'unverified' : 'zero';
}

/** @param {Query} query */
const selectsProducts = ({ filter, group_by }) =>
  [...Object.keys(filter), ...(group_by ?? [])].some((dimension) => getHierarchy(dimension) === PRODUCTS);

/**
 * Returns the key of ABSENCES that explains why stores have no value in the range of result.
 * @type {(stores: StoreCoverage[], result: Result) => string}
 */
export function classifyAbsence(stores, { query, status, is_exact, has_unbounded_rows }) {
  const reasons = new Set(stores.map((entry) => classifyStore(entry, query)));
  // A product that the reporting stores lack is not explained by the others, unless those are the majority.
  if (selectsProducts(query)) {
    const lacking = stores.filter(
      (entry) => entry.states.includes('behind') || UNREPORTED_REASONS.includes(classifyStore(entry, query)),
    );
    const tradingCount = stores.filter(({ store }) => isTradingDuring(store, query)).length;
    if (lacking.length > 0 && lacking.length < tradingCount / 2) return 'folded';
  }
  if (status === 'partial' && stores.some(({ states }) => states.includes('behind'))) reasons.add('missing');
  if (status === 'partial' && stores.some(({ states }) => states.includes('withholding'))) reasons.add('folded');
  if (has_unbounded_rows && (reasons.has('zero') || reasons.has('cleared'))) reasons.add('folded');
  if (!is_exact && stores.some(({ states }) => states.includes('posted_late'))) reasons.add('moved');
  return Object.keys(ABSENCES).find((reason) => reasons.has(reason)) ?? 'closed';
}

/** The reply does not say which of the two causes makes a store unavailable. GET /v1/stores does. */
export const UNAVAILABLE_CAUSE =
  'Too few servers respond, or the gateway has not reconnected since a central restore. The Stores page says which.';

/** @type {(stores: StoreCoverage[], state: string) => StoreCoverage[]} */
export const selectStores = (stores, state) => stores.filter(({ states }) => states.includes(state));

/**
 * Returns the stores of which a comparison leaves out a day. setName is a LeftOutSet without its suffix.
 * @type {(stores: StoreCoverage[], comparison: Comparison, setName?: string) => StoreCoverage[]}
 */
export const selectLeftOutStores = (stores, { suffix }, setName = 'uncompared') =>
  stores.filter(({ leftOutSets }) => leftOutSets?.includes(setName + suffix));

/**
 * Returns the comparisons whose earlier total may be only a part: all if isUnfinished, since they then leave out the
 * hours that a store has not released, and otherwise those that leave out a day of a store.
 * @type {(stores: StoreCoverage[], scope: Scope, isUnfinished: boolean) => Comparison[]}
 */
export const listPartialComparisons = (stores, { comparisons }, isUnfinished) =>
  comparisons.filter((comparison) => isUnfinished || selectLeftOutStores(stores, comparison).length > 0);

const MAX_NAMED_STORES = 3;

/** @param {{ store: Member }[]} stores */
export function formatStoreNames(stores) {
  const names = stores.slice(0, MAX_NAMED_STORES).map(({ store }) => store.name || store.id);
  const others = stores.length > names.length ? ` and ${formatInteger(stores.length - names.length)} more` : '';
  return names.join(', ') + others;
}

/** @param {StoreCoverage} entry */
export function describeStoreCoverage({ states, missingFrom, gaps, unverifiedDays }) {
  const behindText = missingFrom ? `nothing since ${formatHour(missingFrom)} store time` : 'nothing received yet';
  return [
    states.includes('unavailable') && `Every figure leaves it out. ${UNAVAILABLE_CAUSE}`,
    states.includes('behind') && behindText,
    ...gaps.map((gap) => `${gap.reason.replaceAll('_', ' ')}: ${formatRange(gap)}`),
    states.includes('unverified') &&
      `needs till totals for ${unverifiedDays?.map(formatRange).join(', ') ?? 'some days'}`,
    states.includes('replayed') && 'sales that were resent after a data loss have no hour or category',
    states.includes('posted_late') && 'some sales count on another day than their own',
    states.includes('withholding') && 'sends its last sales when the day closes',
  ]
    .filter(Boolean)
    .join('; ');
}
