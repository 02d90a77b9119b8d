// The measure over time, as a chart or a table.

import { useMemo } from 'preact/hooks';
import { SLOW_REFRESH_INTERVAL_MS, useResource } from './api.js';
import { Chart, classifyBand, getPlottedValue, isUnfinished } from './chart.js';
import { EmptyState, Legend, Panel, Segments, Select } from './controls.js';
import { ABSENCES, classifyAbsence, selectStores, UNAVAILABLE_CAUSE } from './coverage.js';
import { formatDay } from './dates.js';
import { FigureTable, hasAmount } from './figures.js';
import { GRAINS, isGrainAvailable } from './grains.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { capitalizeText, formatExact, isUnreleased, MEASURES } from './measures.js';
import { listPoints } from './points.js';
import { listTableColumns } from './queries.js';
import { explainUndefinedMeasure } from './view.js';

/** @type {Record<string, string>} */
const EMPTY_MESSAGES = {
  unavailable: `Unavailable. ${UNAVAILABLE_CAUSE}`,
  missing: 'Nothing has been received for these dates.',
  unrecorded: 'No data for these dates.',
  folded: 'Nothing to show so far: no sales, or too few shoppers.',
  cleared: 'Nothing counts on these dates. Their sales, if any, were lost, and the operator has accepted that.',
  moved: 'Nothing counts on these dates. Their sales, if any, were posted on another day.',
  unverified: 'Nothing was recorded on these dates, which are not yet checked against till totals.',
  zero: 'Nothing was recorded on these dates.',
  closed: 'Closed on these dates.',
};
const UNRELEASED_MESSAGE = 'Not released yet. Stores hold returns back until enough shoppers have made one.';
const JUST_CLEARED_MESSAGE = "Nothing to show so far: a cleared day stays open until the store's next release.";

/** @type {(stores: StoreCoverage[], series: Result) => string} Says why the range has no amount. */
function explainEmptyRange(stores, series) {
  const absence = classifyAbsence(stores, series);
  const openStores = selectStores(stores, 'withholding');
  const isJustCleared = openStores.length > 0 && openStores.every(({ states }) => states.includes('cleared'));
  return absence === 'folded' && isJustCleared ? JUST_CLEARED_MESSAGE : EMPTY_MESSAGES[absence];
}

/** @typedef {PanelProps & { points: Point[], hourlessRow?: Row, onSelect?: (point: Point) => void }} SeriesProps */

const MAX_ESTIMATE_DAYS = 7;

/** @param {Scope} scope */
const canEstimate = ({ grain, measure, filter, dayCount }) =>
  grain === 'hour' && measure === MEASURES.sales && filter.category?.length === 1 && dayCount <= MAX_ESTIMATE_DAYS;

/**
 * Returns points with their estimated sales, if the view shows them, and why there are none.
 * @param {SeriesProps} props
 */
function useEstimates({ results: { series }, scope, points }) {
  const { from, to, filter } = series.query;
  const path = canEstimate(scope) && scope.options.estimate === 'shown' ? 'v1/estimates/hourly-sales' : '';
  /** @type {ReturnType<typeof useResource<HourlyEstimatesReply>>} */
  const { data, error } = useResource(path, JSON.stringify({ from, to, filter }), SLOW_REFRESH_INTERVAL_MS);
  const estimatedPoints = useMemo(() => {
    const sales = new Map(data?.hours.map(({ hour, estimated_sales_cents }) => [hour, estimated_sales_cents]));
    return points.map((point) => ({ ...point, estimatedSales: sales.get(point.label) }));
  }, [points, data]);
  return { points: estimatedPoints, problem: data?.hours.length === 0 ? 'Only closed days have an estimate.' : error };
}

/**
 * Returns the rows that lead from the sum of the series to the card's figure. A series by hour does not read the daily
 * category breakdowns, nor one by day the weekly ones.
 * @type {(scope: Scope, results: PanelProps['results']) => { id: string, header: string, row: Row }[]}
 */
function listTotalRows({ measure, grain }, { series, totals }) {
  const [sum, total] = [series, totals].map((result) => result.total[measure.column] ?? 0);
  if (sum === total) return [{ id: 'total', header: 'Total', row: series.total }];
  const restRow = { id: 'rest', header: `Not known by ${GRAINS[grain]}`, row: { [measure.column]: total - sum } };
  const names = ['', '_low', '_high'].map((bound) => measure.column + bound);
  return [
    { id: 'sum', header: 'Sum of the above', row: series.total },
    ...(measure.isRatio ? [] : [restRow]),
    { id: 'total', header: 'Total', row: Object.fromEntries(names.map((name) => [name, totals.total[name]])) },
  ];
}

/** @param {SeriesProps} props */
function SeriesTable({ scope, points, hourlessRow, results, stores, onSelect }) {
  const items = points.map((point) => ({
    id: point.label,
    header: html`<button onClick=${() => onSelect?.(point)}><span>${point.title}</span>
      ${point.missingCount > 0 && html`<span class="badge behind">${point.missingCount} incomplete</span>`}
    </button>`,
    row: point.row,
    getAbsence: () => point.absence,
  }));
  const getAbsence = () => classifyAbsence(stores, results.series);
  const footerItems = [
    { id: 'null', header: html`No hour<${HelpButton} topic="folded" />`, row: hourlessRow, getAbsence },
    ...listTotalRows(scope, results).map((item) => ({ ...item, getAbsence })),
  ];
  return html`<${FigureTable} scope=${scope} label=${capitalizeText(GRAINS[scope.grain])} items=${items}
    columns=${listTableColumns(scope, scope.grain)} footerItems=${footerItems.filter(({ row }) => row)} />`;
}

/** @param {SeriesProps} props */
function SeriesChart(props) {
  const { scope, results, stores, onSelect, updateView } = props;
  const { points, problem } = useEstimates(props);
  const { measure, comparisons } = scope;
  const [previousText, secondText] = comparisons.map((comparison) => {
    const field = { measure, statistic: '_previous_total', comparison };
    return points.some((point) => getPlottedValue(point, field) !== null) && capitalizeText(comparison.label);
  });
  const bands = new Set(points.map((point) => classifyBand(point, measure)));
  const hasUnreleased = points.some(({ absence }) => absence === 'unreleased');
  const legend = {
    current: measure.label,
    estimate: points.some((point) => point.estimatedSales) && 'Estimate, with folded hours',
    previous: previousText,
    'previous-2': secondText,
    missing: points.some(isUnfinished) && 'Part only: lacks some stores, hours or days',
    'missing-band': bands.has('missing') && 'No data',
    'folded-band': bands.has('folded') && (hasUnreleased ? 'Not released yet, folded or zero' : ABSENCES.folded),
  };
  // The total includes the category breakdowns of days and weeks, which a finer query does not read.
  const drawnSum = points.reduce((sum, { row }) => sum + (row?.[measure.column] ?? 0), 0);
  const hourlessAmount = measure.isRatio ? 0 : (results.totals.total[measure.column] ?? 0) - drawnSum;
  const grainName = scope.grain === 'hour' ? 'hour' : GRAINS[scope.grain];
  const note = html`<span class="note">
    Another ${formatExact(hourlessAmount, measure)} has no ${grainName}, and is not drawn.
    <${HelpButton} topic="folded" />
  </span>`;
  const isAllFolded = bands.has('folded') && !points.some((point) => getPlottedValue(point, { measure }));
  const foldedText = hasAmount(results.totals.total, MEASURES.sales)
    ? `Too few shoppers in any one ${scope.grain === 'hour' ? 'hour. Try "By day".' : 'day.'}`
    : explainEmptyRange(stores, results.series);
  const noticeText = isUnreleased(results.totals.total, measure) ? UNRELEASED_MESSAGE : foldedText;
  const isEstimated = scope.options.estimate === 'shown';
  const estimateButton = html`<span class="note">${problem} <button id="estimate" aria-pressed=${isEstimated}
    onClick=${() => updateView({ estimate: isEstimated ? '' : 'shown' })}>Estimate the folded hours</button></span>`;
  return html`${isAllFolded && !legend.estimate && html`<p class="chart-notice">${noticeText}</p>`}
    <${Chart} scope=${scope} points=${points} onSelect=${onSelect} />
    <footer>
      <${Legend} items=${legend} />${hourlessAmount !== 0 && note}${canEstimate(scope) && estimateButton}
    </footer>`;
}

/** @param {PanelProps} props */
function SeriesBody(props) {
  const {
    results: { series, totals },
    scope,
    stores,
    updateView,
  } = props;
  const points = useMemo(() => listPoints(props), [series, stores]);
  if (series.rows.length === 0 && !hasAmount(totals.total, scope.measure)) {
    const firstDay = series.no_data_before ?? '';
    const message = firstDay > scope.to ? `No data before ${formatDay(firstDay)}.` : explainEmptyRange(stores, series);
    return html`<${EmptyState}>${message}<//>`;
  }
  /** @param {Point} point */
  const selectPoint = ({ from, to }) => updateView({ from, to, grain: from === to ? '' : 'day' });
  const isSelectable = scope.dayCount > 1 && scope.grain !== 'day_of_week';
  return html`<${scope.options.series === 'table' ? SeriesTable : SeriesChart} ...${props} points=${points}
    hourlessRow=${series.rows.find(({ labels }) => labels[0] === null)?.row}
    onSelect=${isSelectable ? selectPoint : undefined} />`;
}

/** @param {PanelProps} props */
export function SeriesPanel(props) {
  const { results, scope, catalog, updateView } = props;
  const grains = Object.entries(GRAINS).filter(([grain]) => isGrainAvailable(catalog, grain, scope));
  const controls = html`<${Select} name="grain" label="Time grain" value=${scope.grain}
      options=${Object.fromEntries(grains.map(([grain, text]) => [grain, `By ${text}`]))}
      onChange=${(/** @type {string} */ grain) => updateView({ grain })} />
    <${Segments} label="Display" options=${{ chart: 'Chart', table: 'Table' }} value=${scope.options.series}
      onChange=${(/** @type {string} */ series) => updateView({ series })} />`;
  return html`<${Panel} id="series" title=${`${scope.measure.label} by ${GRAINS[scope.grain]}`} filter=${scope.filter}
    notice=${explainUndefinedMeasure(scope, { hasHours: scope.grain === 'hour' })}
    catalog=${catalog} result=${results.series} controls=${controls}><${SeriesBody} ...${props} /><//>`;
}
