// One card per measure. A click selects the measure for all panels.

import { useResource } from './api.js';
import {
  classifyAbsence,
  formatStoreNames,
  listPartialComparisons,
  selectLeftOutStores,
  selectStores,
} from './coverage.js';
import { formatDay, formatRange } from './dates.js';
import { Absence, checkZero, FieldText, hasAmount, needsSign } from './figures.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import {
  capitalizeText,
  countsOnlyReturns,
  formatField,
  formatMoney,
  formatShare,
  getUncomparedShare,
  isBounded,
  MEASURES,
  readFigure,
} from './measures.js';
import { awaitsReturns } from './queries.js';
import { FoldingBadge, mayLackChosenSales } from './weeks.js';

/** A like-for-like change that covers at least this share of sales needs no caveat. */
const WHOLE_SHARE = 0.9995;
/** A total change that differs from the like-for-like one by this many basis points gets its own line. */
const MIN_CHANGE_DIFFERENCE = 100;
const OPEN_DAY_TIMES = 'unfinished hours, and sales without an hour, of a day that is still open';
const SALE_DATE_NOTE = `Returns of these dates' sales are still arriving, so returns and net sales are compared only
  by return date. Choose "Returns by return date" to compare them in the chart and tables.`;
const PRODUCT_RETURNS_NOTE = "These products' returns are still arriving, so returns and net sales are not compared.";

/** @type {(label: string, figure: Markup) => Markup} */
const renderLine = (label, figure) =>
  html`<span><span class="muted">${label}</span><span class="number">${figure}</span></span>`;

/**
 * Reports whether the earlier total is the counterpart of only a part of row's value, and must not be read against it.
 * @type {(row: Row, measure: Measure, comparison: Comparison, partialComparisons?: Comparison[]) => boolean}
 */
function isPartlyCompared(row, measure, comparison, partialComparisons = []) {
  const { value, high } = readFigure(row, { measure, statistic: '_previous_total', comparison });
  const isCut = partialComparisons.some(({ suffix }) => suffix === comparison.suffix);
  return (value ?? high) !== null && (isCut || getUncomparedShare(row, measure, comparison) > 0);
}

/**
 * The earlier period's value and the two changes from it. partialComparisons leave out a time of some store, so their
 * earlier total can be a part even where the current one is whole.
 * @param {{ row: Row, measure: Measure, comparison: Comparison, partialComparisons?: Comparison[],
 *   showsBounds?: boolean }} props
 */
export function ComparisonLines({ row, measure, comparison, partialComparisons, showsBounds }) {
  const label = capitalizeText(comparison.label);
  const isPart = isPartlyCompared(row, measure, comparison, partialComparisons);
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
 * The like-for-like change, and the total change if openings, closings or shut days set it apart.
 * @param {{ row: Row, measure: Measure, comparison: Comparison, showsBounds: boolean, basis: string }} props
 */
function ChangeLines({ row, measure, comparison, showsBounds, basis }) {
  const fields = ['_change_bp', '_total_change_bp'].map((statistic) => ({ measure, statistic, comparison }));
  const [change, totalChange] = fields.map((field) => readFigure(row, field));
  const [isKnown, isTotalKnown] = [change, totalChange].map((figure) => figure.value !== null || isBounded(figure));
  const difference = Math.abs((change.value ?? 0) - (totalChange.value ?? change.value ?? 0));
  const showsTotal = isTotalKnown && (!isKnown || difference >= MIN_CHANGE_DIFFERENCE);
  /** @type {(field: Field, kind: string) => Markup} */
  const renderChange = (field, kind) => html`<span class="change-line">
    <${FieldText} ...${{ row, field, showsBounds }} /> ${kind}from ${comparison.label}${basis}
  </span>`;
  if (!isKnown && !showsTotal) return html`<span class="change-line">Not compared with ${comparison.label}</span>`;
  return [
    isKnown && renderChange(fields[0], showsTotal ? 'like for like ' : ''),
    showsTotal && renderChange(fields[1], 'in total '),
  ];
}

/** @type {typeof formatField} */
const formatHeadline = (value, field) => (field.measure.unit === 'money' ? formatMoney : formatField)(value, field);

/**
 * Returns the row by return date that a measure is compared in. A day's refunds paid are compared only once it has
 * closed, so without any on either side, only net sales have a change.
 * @type {(row: Row | undefined, measure: Measure) => Row}
 */
function selectReturnDateRow(row = {}, measure) {
  const hasRefunds = Object.keys(row).some((name) => /^refund_cents_(current|previous)_total/.test(name) && row[name]);
  const names = row.refund_cents ? ['', '_low', '_high'].map((bound) => measure.column + bound) : [];
  const uncomparedRow = Object.fromEntries(names.map((name) => [name, row[name]]));
  return hasRefunds || measure === MEASURES.net ? row : uncomparedRow;
}

/**
 * returnDateRow, if set, replaces total in the comparisons.
 * @param {{ total: Row, returnDateRow?: Row, measure: Measure, absence: string, scope: Scope,
 *   partialComparisons: Comparison[] }} props
 */
function TotalFigures({ total, returnDateRow, measure, absence, scope, partialComparisons }) {
  if (absence) return html`<span class="total-value"><${Absence} reason=${absence} measure=${measure} /></span>`;
  if (measure.countsBaskets && !scope.hasBaskets) {
    return html`<span class="total-value muted">n/a</span><span class="note">Choose one category, or all.</span>`;
  }
  const lineProps = {
    row: returnDateRow ?? total,
    measure,
    partialComparisons,
    showsBounds: scope.options.bounds === 'shown',
  };
  const field = { measure };
  const value = html`<span class="total-value">
    <${FieldText} row=${total} field=${field} formatValue=${scope.showsDetails ? formatField : formatHeadline}
      showsBounds=${scope.showsDetails || lineProps.showsBounds || needsSign(readFigure(total, field), field)} />
  </span>`;
  const returnDateValue = returnDateRow?.[measure.column];
  const Lines = scope.showsDetails ? ComparisonLines : ChangeLines;
  const basis = returnDateValue === undefined ? '' : ', by return date';
  // Returns that are paid already must not hide behind a figure that has none.
  const showsBasis = basis && (scope.showsDetails || !hasAmount(total, measure));
  const basisLine = renderLine('By return date', html`<${FieldText} row=${returnDateRow} field=${field} />`);
  return html`${value}${showsBasis && html`<span class="comparison">${basisLine}</span>`}
    ${scope.comparisons.map((comparison) => html`<${Lines} ...${{ ...lineProps, comparison, basis }} />`)}`;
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
  const caveat = share && `Like for like covers ${share} of sales. `;
  return `${capitalizeText(comparison.label)}: ${formatRange(comparison)}. ${caveat}`;
}

/** @type {(stores: StoreCoverage[], comparison: Comparison) => string} */
function describeLeftOutStores(stores, comparison) {
  const subjects = { uncompared: 'Both periods leave', not_like_for_like: 'Like for like leaves' };
  const sentences = Object.entries(subjects).map(([setName, subject]) => {
    const matches = selectLeftOutStores(stores, comparison, setName);
    return matches.length > 0 ? `${subject} out days of ${formatStoreNames(matches)}. ` : '';
  });
  return sentences.join('');
}

/**
 * Says what a comparison covers. If that is nothing, it asks whether the earlier dates precede the stores' recording.
 * @param {{ totals: Result, stores: StoreCoverage[], comparison: Comparison }} props
 */
function ComparisonNote({ totals: { total, query }, stores, comparison }) {
  const { from, to, label, suffix } = comparison;
  const path = total[`sales_cents_previous_total${suffix}`] === null && total.sales_cents ? 'v1/query' : '';
  const body = JSON.stringify({ from, to, filter: query.filter, columns: ['sales_cents'], allow_partial: true });
  /** @type {ReturnType<typeof useResource<{ coverage: { no_data_before?: string } }>>} */
  const { data } = useResource(path, body, 0);
  const firstDay = data?.coverage.no_data_before ?? '';
  if (firstDay >= to) return `No data ${label}: recording began on ${formatDay(firstDay)}. `;
  return describeComparison(total, comparison) + describeLeftOutStores(stores, comparison);
}

/**
 * Describes the parts of days that every comparison leaves out.
 * @type {(stores: StoreCoverage[], totals: Result) => string}
 */
function describeLeftOutHours(stores, { has_ended }) {
  const behind = selectStores(stores, 'behind');
  const rules = [
    (!has_ended || selectStores(stores, 'withholding').length > 0) && OPEN_DAY_TIMES,
    behind.length > 0 && `hours that a store has yet to send (see ${formatStoreNames(behind)})`,
  ].filter(Boolean);
  return rules.length > 0 ? `Both periods leave out any ${rules.join('; any ')}. ` : '';
}

/** @param {PanelProps} props */
export function Totals({ results, stores, scope, catalog, view, updateView }) {
  const { totals, returnDate } = results;
  const mayLackSales = mayLackChosenSales(results, scope);
  const isAwaiting = awaitsReturns(scope, catalog);
  const { total } = totals;
  const isEmpty = !hasAmount(total, MEASURES.sales) && !hasAmount(total, MEASURES.returns);
  const reason = isEmpty ? checkZero(classifyAbsence(stores, totals), total, MEASURES.sales) : 'zero';
  const absence = reason === 'zero' ? '' : reason;
  const isWithholding = totals.status === 'partial' && selectStores(stores, 'withholding').length > 0;
  const isInProgress = !scope.showsDetails && (!totals.has_ended || isWithholding);
  const leftOutHours = describeLeftOutHours(stores, totals);
  const partialComparisons = listPartialComparisons(stores, scope, Boolean(leftOutHours));
  /** @type {(entry: [string, Measure], index: number) => Markup} */
  const renderCard = ([name, measure], index) => html`<button key=${name} id=${`total-${name}`} class="card"
    aria-pressed=${name === view.options.measure} aria-keyshortcuts=${index + 1}
    onClick=${() => updateView({ measure: name })}>
    <span class="total-label">${measure.label}${isInProgress && !absence && ' so far'}</span>
    ${mayLackSales && !measure.isRatio && !countsOnlyReturns(measure) && html`<${FoldingBadge} />`}
    <${TotalFigures} ...${{ total, measure, scope, partialComparisons, absence }}
      returnDateRow=${isAwaiting && measure.hasReturns ? selectReturnDateRow(returnDate?.total, measure) : undefined} />
  </button>`;
  /** @type {Markup[]} */
  const notes = scope.comparisons.map((comparison) => html`<${ComparisonNote} ...${{ totals, stores, comparison }} />`);
  const reasons = [];
  if (scope.comparisons.some(({ to }) => to >= scope.from)) {
    notes.push('The periods overlap. "Compare with the weeks before" avoids that. ');
  }
  if (scope.comparisons.some((comparison) => isPartlyCompared(total, MEASURES.sales, comparison, partialComparisons))) {
    reasons.push(`Only the part in both periods is compared. ${leftOutHours}`);
  }
  if (isAwaiting) reasons.push(scope.hasProductFilter ? PRODUCT_RETURNS_NOTE : SALE_DATE_NOTE);
  const note = html`<div id="comparison-note" class="note">
    ${notes}<${HelpButton} topic="change" />
    ${reasons.length > 0 && html`<details><summary>What is left out</summary>${reasons}</details>`}
  </div>`;
  return html`<div id="totals" role="group" aria-label="Measure">${Object.entries(MEASURES).map(renderCard)}</div>
    ${notes.length > 0 && note}`;
}
