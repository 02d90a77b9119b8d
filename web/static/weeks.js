// Stores name most slow categories only once a week, so a range that cuts a week can lack much of their sales.

import { addDays, formatRange } from './dates.js';
import { getWeekdayIndex } from './grains.js';
import { html } from './html.js';
import { MAX_FOLDED_SHARE } from './materiality.js';
import { countsOnlyReturns, MEASURES, OWN_DAYS, readFigure } from './measures.js';

export const FoldingBadge = () => html`<span class="badge may-lack">May lack over 10%</span>`;

/** @type {(value: number, high: number) => boolean} */
const isFarBelow = (value, high) => value < high * (1 - MAX_FOLDED_SHARE);

/**
 * Returns a predicate for the rows of result whose measure may lack over MAX_FOLDED_SHARE to folding. A row without
 * bounds may lack all folded sales, unless it was named on nearly as many store-days as the most frequent category.
 * @type {(result: Result, measure: Measure) => (row: Row | undefined) => boolean}
 */
export function compileFoldingCheck({ rows, unallocated }, measure) {
  if (measure.isRatio || countsOnlyReturns(measure)) return () => false;
  const foldedRow = rows.find(({ labels }) => labels[0] === null)?.row;
  const foldedAmount = (foldedRow?.[measure.column] ?? 0) + (unallocated?.[measure.column] ?? 0);
  const maxOwnDays = rows.reduce((max, { row }) => Math.max(max, row[OWN_DAYS.column] ?? 0), 0);
  return (row = {}) => {
    const { value, high } = readFigure(row, { measure });
    if (!value) return false; // The figure says "Folded or zero".
    if (high !== null) return isFarBelow(value, high);
    const ownDays = row[OWN_DAYS.column];
    return isFarBelow(value, value + foldedAmount) && (typeof ownDays !== 'number' || isFarBelow(ownDays, maxOwnDays));
  };
}

/**
 * Reports whether the sales of the chosen categories may lack over MAX_FOLDED_SHARE.
 * @type {(results: Batch['results'], scope: Scope) => boolean}
 */
export function mayLackChosenSales({ totals, product }, { filter, measure }) {
  if (!filter.category || !compileFoldingCheck(totals, MEASURES.sales)(totals.total)) return false;
  // Only the board of categories has their own days.
  const isByCategory = product?.query.group_by?.[0] === 'category' && measure === MEASURES.sales;
  const rows = isByCategory ? product.rows.filter(({ labels }) => filter.category.includes(labels[0] ?? '')) : [];
  const mayLackSales = isByCategory && compileFoldingCheck(product, measure);
  return !mayLackSales || rows.length < filter.category.length || rows.some(({ row }) => mayLackSales(row));
}

/**
 * Returns the ended whole weeks inside range. Without any, it returns the last ended week that starts by range.to.
 * @type {(range: DayRange, catalog: Catalog) => DayRange}
 */
export function findWholeWeeks({ from, to }, catalog) {
  /** @param {string} day */
  const getWeekStart = (day) => addDays(day, -getWeekdayIndex(catalog, day));
  /** @param {string} day */
  const limitToEndedWeeks = (day) => [day, catalog.ranges.last_week.to].sort()[0];
  const weeks = {
    from: getWeekStart(addDays(from, 6)),
    to: limitToEndedWeeks(addDays(getWeekStart(addDays(to, 1)), -1)),
  };
  if (weeks.from < weeks.to) return weeks;
  const lastDay = limitToEndedWeeks(addDays(getWeekStart(to), 6));
  return { from: addDays(lastDay, -6), to: lastDay };
}

/** @param {ControlProps & { subject: string }} props */
export function WholeWeeksOffer({ scope, catalog, updateView, subject }) {
  const weeks = findWholeWeeks(scope, catalog);
  const isWhole = weeks.from === scope.from && weeks.to === scope.to;
  const offer = html`Whole weeks name more of them.${' '}
    <button onClick=${() => updateView(weeks)}>Show ${formatRange(weeks)}</button>`;
  return html`<p class="note whole-weeks">
    ${subject} may lack over 10%, since stores fold the sales of slow categories.${' '}
    ${isWhole ? 'They do so even in these whole weeks.' : offer}
  </p>`;
}
