// One card per measure. A click selects the measure for all panels.

import { classifyAbsence, formatStoreNames, selectStores } from './coverage.js';
import { formatRange } from './dates.js';
import { Absence, FieldText, hasAmount } from './figures.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { capitalizeText, formatShare, getUncomparedShare, isBounded, MEASURES, readFigure } from './measures.js';
import { awaitsReturns } from './queries.js';

/** A like-for-like change that covers at least this share of sales needs no caveat. */
const WHOLE_SHARE = 0.9995;
const OPEN_DAY_TIMES = 'unfinished hours, and sales without an hour, of a day that is still open';
/** @type {Record<string, string>} What a comparison leaves out of a store in each state. */
const EXCLUDED_TIMES = {
  behind: 'hours that a store has yet to send',
  gap: 'days that have lost sales',
  cleared: 'days whose loss the operator has accepted',
  posted_late: 'days with a late posting of over 2% of their baskets',
};
const SALE_DATE_NOTE = `Returns of these dates' sales are still arriving, so returns and net sales are compared only
  by return date, which has no category. Choose "Returns by return date" to compare them in the chart and tables.`;

/** @type {(label: string, figure: Markup) => Markup} */
const renderLine = (label, figure) =>
  html`<span><span class="muted">${label}</span><span class="number">${figure}</span></span>`;

/**
 * Reports whether the earlier total is the counterpart of only a part of row's value, and must not be read against it.
 * @type {(row: Row, measure: Measure, comparison: Comparison) => boolean}
 */
function isPartlyCompared(row, measure, comparison) {
  const { value, high } = readFigure(row, { measure, statistic: '_previous_total', comparison });
  return (value ?? high) !== null && getUncomparedShare(row, measure, comparison) > 0;
}

/**
 * The earlier period's value and the two changes from it.
 * @param {{ row: Row, measure: Measure, comparison: Comparison, showsBounds?: boolean }} props
 */
export function ComparisonLines({ row, measure, comparison, showsBounds }) {
  const label = capitalizeText(comparison.label);
  const isPart = isPartlyCompared(row, measure, comparison);
  const statistics = {
    ...(isPart && { _current_total: 'This period' }),
    _previous_total: label,
    _change_bp: 'Like for like',
    _total_change_bp: 'Total change',
  };
  const lines = Object.entries(statistics).flatMap(([statistic, text]) => {
    const field = { measure, statistic, comparison };
    const figure = readFigure(row, field);
    // One side alone would be read against the large figure.
    const isUnknown = figure.value === null && !isBounded(figure);
    if (isUnknown && statistic !== '_current_total') return [];
    if (isUnknown) return renderLine(text, html`<span class="muted">not known</span>`);
    return renderLine(text, html`<${FieldText} row=${row} field=${field} showsBounds=${showsBounds} />`);
  });
  const emptyLine = renderLine(label, html`<span class="muted">not compared</span>`);
  const partHeading = isPart && html`<span class="part-heading">Part in both periods</span>`;
  return html`<span class="comparison">${partHeading}${lines.length > 0 ? lines : emptyLine}</span>`;
}

/**
 * Returns the row by return date that a measure is compared in, or an empty one. A day's refunds paid are compared only
 * once it has closed, so without any on either side, only net sales have a change.
 * @type {(row: Row | undefined, measure: Measure) => Row}
 */
function selectReturnDateRow(row = {}, measure) {
  const hasRefunds = Object.keys(row).some((name) => /^refund_cents_(current|previous)_total/.test(name) && row[name]);
  return hasRefunds || measure === MEASURES.net ? row : {};
}

/**
 * returnDateRow, if set, replaces total in the comparisons.
 * @param {{ total: Row, returnDateRow?: Row, measure: Measure, absence: string, scope: Scope }} props
 */
function TotalFigures({ total, returnDateRow, measure, absence, scope }) {
  if (absence) return html`<span class="total-value"><${Absence} reason=${absence} measure=${measure} /></span>`;
  if (measure.countsBaskets && !scope.hasBaskets) {
    return html`<span class="total-value muted">n/a</span><span class="note">Choose one category, or all.</span>`;
  }
  const lineProps = { row: returnDateRow ?? total, measure, showsBounds: scope.options.bounds === 'shown' };
  const basisLine =
    returnDateRow?.[measure.column] !== undefined &&
    renderLine('By return date', html`<${FieldText} row=${returnDateRow} field=${{ measure }} />`);
  return html`<span class="total-value"><${FieldText} row=${total} field=${{ measure }} showsBounds /></span>
    ${basisLine && html`<span class="comparison">${basisLine}</span>`}
    ${scope.comparisons.map((comparison) => html`<${ComparisonLines} ...${lineProps} comparison=${comparison} />`)}`;
}

/**
 * Returns the share of total's sales that its like-for-like change covers, or an empty string if that is none or all.
 * @type {(total: Row, comparison: Comparison) => string}
 */
export function formatComparedShare(total, comparison) {
  const share = (total[`sales_cents_current${comparison.suffix}`] ?? 0) / (total.sales_cents || 1);
  return share > 0 && share < WHOLE_SHARE ? formatShare(share) : '';
}

/** @type {(total: Row, comparison: Comparison) => string} */
function describeComparison(total, comparison) {
  const share = formatComparedShare(total, comparison);
  const caveat = share && `Like for like uses the stores and days with data in both periods: ${share} of sales. `;
  return `${capitalizeText(comparison.label)}: ${formatRange(comparison)}. ${caveat}`;
}

/**
 * Lists the rules that can leave sales of stores out of a comparison, with the stores that each can apply to. Coverage
 * does not list the earlier days before a store's recording, so that rule is always named.
 * @type {(stores: StoreCoverage[], totals: Result) => string}
 */
function describeExclusions(stores, { has_ended }) {
  const rules = Object.entries(EXCLUDED_TIMES).flatMap(([state, text]) => {
    const matches = selectStores(stores, state);
    return matches.length > 0 ? `${text} (see ${formatStoreNames(matches)})` : [];
  });
  if (!has_ended || selectStores(stores, 'withholding').length > 0) rules.unshift(OPEN_DAY_TIMES);
  return `Both periods leave out any ${[...rules, 'days before a store began recording'].join('; any ')}. `;
}

/** @param {PanelProps} props */
export function Totals({ results: { totals, returnDate }, stores, scope, catalog, view, updateView }) {
  const isAwaiting = awaitsReturns(scope, catalog);
  const { total } = totals;
  const isEmpty = !hasAmount(total, MEASURES.sales) && !hasAmount(total, MEASURES.returns);
  const reason = isEmpty ? classifyAbsence(stores, totals) : 'zero';
  /** @type {(entry: [string, Measure], index: number) => Markup} */
  const renderCard = ([name, measure], index) => html`<button key=${name} id=${`total-${name}`} class="card"
    aria-pressed=${name === view.options.measure} aria-keyshortcuts=${index + 1}
    onClick=${() => updateView({ measure: name })}>
    <span class="total-label">${measure.label}</span>
    <${TotalFigures} total=${total} measure=${measure} absence=${reason === 'zero' ? '' : reason} scope=${scope}
      returnDateRow=${isAwaiting && measure.hasReturns ? selectReturnDateRow(returnDate?.total, measure) : undefined} />
  </button>`;
  const notes = scope.comparisons.map((comparison) => describeComparison(total, comparison));
  if (scope.comparisons.some(({ to }) => to >= scope.from)) {
    notes.push('The periods overlap. "Compare with the weeks before" avoids that. ');
  }
  if (scope.comparisons.some((comparison) => getUncomparedShare(total, MEASURES.sales, comparison) > 0)) {
    notes.push(`Only the part in both periods is compared. ${describeExclusions(stores, totals)}`);
  }
  if (isAwaiting) notes.push(SALE_DATE_NOTE);
  return html`<div id="totals" role="group" aria-label="Measure">${Object.entries(MEASURES).map(renderCard)}</div>
    ${notes.length > 0 && html`<p id="comparison-note" class="note">${notes}<${HelpButton} topic="change" /></p>`}`;
}
