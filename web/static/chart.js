// The time series as a uPlot chart. The x value of a point is its index.

import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import uPlot from 'uplot';
import { Absence, FieldText, hasAmount } from './figures.js';
import { html } from './html.js';
import {
  formatCompact,
  formatCount,
  formatExact,
  formatInteger,
  getUncomparedShare,
  isBounded,
  readFigure,
} from './measures.js';
import { ComparisonLines } from './totals.js';

const HEIGHT = 250;
const MAX_BAR_COUNT = 60;
const CHARACTER_WIDTH = 6.5;
const COMPARISON_COLORS = ['previous', 'previous-2'];
/** A difference of this share does not visibly move a line. */
const NEGLIGIBLE_SHARE = 0.02;
const FOLDED_BAND_HEIGHT = 8;

/** @param {string} name */
const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/**
 * Reports whether a point lacks so much that it must not be drawn like the others.
 * @param {Point} point
 */
export const isUnfinished = (point) => point.isCut || point.missingCount > point.storeCount * NEGLIGIBLE_SHARE;

/**
 * Returns the value to draw, or null. A folded or missing value is never drawn as 0.
 * @type {(point: Point, field: Field) => number | null}
 */
export function getPlottedValue({ row, absence }, field) {
  if (!field.comparison && !hasAmount(row, field.measure)) {
    return ['zero', 'closed'].includes(absence) && !field.measure.isRatio ? 0 : null;
  }
  if (!row) return null;
  if (field.comparison && getUncomparedShare(row, field.measure, field.comparison) > NEGLIGIBLE_SHARE) return null;
  const figure = readFigure(row, field);
  return isBounded(figure) ? figure.value || null : figure.value;
}

/** @type {(scope: Scope, points: Point[]) => boolean} */
const usesBars = (scope, points) => scope.grain !== 'hour' && points.length <= MAX_BAR_COUNT;

/** @type {(scope: Scope, points: Point[]) => uPlot.AlignedData} */
function buildData(scope, points) {
  const { measure, comparisons } = scope;
  /** @type {(field: Field, isDrawn: (point: Point) => boolean) => (number | null)[]} */
  const listValues = (field, isDrawn) => points.map((point) => (isDrawn(point) ? getPlottedValue(point, field) : null));
  // The earlier side omits what the current side lacks, so a line through it would show the same false slump.
  /** @param {Point} point */
  const isEarlierDrawn = (point) => usesBars(scope, points) || !isUnfinished(point);
  return [
    [...points.keys()],
    listValues({ measure }, (point) => !isUnfinished(point)),
    listValues({ measure }, isUnfinished),
    ...comparisons.map((comparison) =>
      listValues({ measure, statistic: '_previous_total', comparison }, isEarlierDrawn),
    ),
    points.map((point) => point.estimatedSales ?? null),
  ];
}

/** @param {uPlot} plot */
function createHatchPattern(plot) {
  const size = Math.round(6 * uPlot.pxRatio);
  const tile = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(size, size).getContext('2d'));
  tile.strokeStyle = getColor('missing');
  tile.stroke(new Path2D(`M0 ${size}L${size} 0`));
  return plot.ctx.createPattern(tile.canvas, 'repeat') ?? '';
}

/**
 * Returns "folded" or "missing" for a point that has no value to draw, and otherwise an empty string.
 * @type {(point: Point, measure: Measure) => string}
 */
export function classifyBand(point, measure) {
  if (getPlottedValue(point, { measure }) !== null) return '';
  if (hasAmount(point.row, measure) || ['folded', 'unreleased'].includes(point.absence)) return 'folded';
  return point.missingCount > 0 || ['cleared', 'unverified'].includes(point.absence) ? 'missing' : '';
}

/** @type {(plot: uPlot, points: Point[], measure: Measure) => void} */
function drawBands(plot, points, measure) {
  const { ctx: context, bbox } = plot;
  context.save();
  for (const [index, point] of points.entries()) {
    const band = classifyBand(point, measure);
    if (!band) continue;
    const [left, right] = [index - 0.5, index + 0.5].map((x) => Math.round(plot.valToPos(x, 'x', true)));
    const height = band === 'folded' ? FOLDED_BAND_HEIGHT * uPlot.pxRatio : bbox.height;
    context.fillStyle = getColor(`${band}-band`);
    context.fillRect(left, bbox.top + bbox.height - height, right - left, height);
  }
  context.restore();
}

/**
 * Lists the points that no line segment reaches.
 * @type {(plot: uPlot, seriesIndex: number) => number[]}
 */
function listIsolatedIndexes(plot, seriesIndex) {
  const isSet = Array.from(plot.data[seriesIndex], (value) => value !== null);
  return [...isSet.keys()].filter((index) => isSet[index] && !isSet[index - 1] && !isSet[index + 1]);
}

/** @type {(scope: Scope, points: Point[]) => uPlot.Series[]} */
function buildSeries(scope, points) {
  const bars = { paths: uPlot.paths.bars?.({ size: [0.7, 80] }), points: { show: false } };
  /** @type {(color: string, options: uPlot.Series) => uPlot.Series} */
  const buildLine = (color, options) => ({
    stroke: () => getColor(color),
    points: { show: false, filter: listIsolatedIndexes, size: 5, fill: () => getColor(color) },
    ...options,
  });
  /** @type {(color: string) => uPlot.Series} */
  const buildMarkers = (color) => ({
    paths: () => null,
    points: { show: true, size: 10, width: 1.5, stroke: () => getColor('surface'), fill: () => getColor(color) },
  });
  const hasBars = usesBars(scope, points);
  const colors = COMPARISON_COLORS.slice(0, scope.comparisons.length);
  return [
    {},
    hasBars
      ? { ...bars, width: 0, fill: () => getColor('accent-bar') }
      : buildLine('accent', { width: 2, fill: () => getColor('accent-area') }),
    { ...bars, stroke: () => getColor('missing'), fill: createHatchPattern },
    ...colors.map((color) => (hasBars ? buildMarkers(color) : buildLine(color, { width: 1.25, dash: [4, 4] }))),
    buildLine('folded', { width: 2, dash: [2, 3] }),
  ];
}

/** @type {(scope: Scope, points: Point[]) => uPlot.Axis[]} */
function buildAxes({ grain, measure }, points) {
  const axis = {
    stroke: () => getColor('muted'),
    font: `11px ${getComputedStyle(document.body).fontFamily}`,
    ticks: { show: false },
  };
  const labels = points.map(({ tick }) => tick.replace(/[ -]/, '\n'));
  const hasValues = points.some((point) => getPlottedValue(point, { measure }));
  const maxLineLength = Math.max(...labels.flatMap((label) => label.split('\n')).map((line) => line.length));
  return [
    {
      ...axis,
      size: 38,
      space: maxLineLength * CHARACTER_WIDTH,
      grid: { show: false },
      incrs: grain === 'hour' ? [1, 2, 3, 6, 12, 24, 48, 96, 168] : [1, 2, 4, 7, 14, 28, 56, 91, 182, 364],
      values: (_, indexes) => indexes.map((index) => labels[index]),
    },
    {
      ...axis,
      size: 48,
      space: 44,
      grid: { stroke: () => getColor('grid'), width: 1 },
      values: (_, values) => values.map((value) => (hasValues ? formatCompact(value, measure) : '')),
    },
  ];
}

/** @param {{ point: Point, position: number, scope: Scope }} props */
function Tooltip({ point, position, scope: { measure, comparisons } }) {
  const { row, missingCount, storeCount, estimatedSales } = point;
  const value = hasAmount(row, measure)
    ? html`<${FieldText} row=${row} field=${{ measure }} showsBounds />`
    : html`<${Absence} reason=${point.absence} measure=${measure} />`;
  const hasReports = hasAmount(row, measure) || missingCount < storeCount || storeCount === 0;
  const missingText = `${formatInteger(missingCount)} of ${formatCount(storeCount, 'store')} incomplete`;
  const lineProps = { row, measure, partialComparisons: point.partialComparisons };
  const lines = comparisons.map((comparison) => html`<${ComparisonLines} ...${lineProps} comparison=${comparison} />`);
  return html`<div class=${`tooltip card ${position > 0.5 ? 'left' : ''}`} style=${{ '--position': position }}>
    <span class="muted">${point.title}</span>
    <strong>${value}</strong>
    ${estimatedSales !== undefined && html`<span class="sign">Estimate ${formatExact(estimatedSales, measure)}</span>`}
    ${hasReports && missingCount > 0 && html`<span class="badge behind">${missingText}</span>`}
    ${hasReports && row && lines}
  </div>`;
}

/**
 * Arrow keys move the cursor. A click or Enter calls onSelect, if it is set. A tap only shows the tooltip.
 * @param {{ scope: Scope, points: Point[], onSelect?: (point: Point) => void }} props
 */
export function Chart({ scope, points, onSelect }) {
  const container = useRef(/** @type {HTMLElement | null} */ (null));
  const currentPlot = useRef(/** @type {uPlot | null} */ (null));
  const [cursorLabel, setCursorLabel] = useState('');
  const cursorIndex = points.findIndex(({ label }) => label === cursorLabel);
  /** @param {number} index */
  const moveCursor = (index) =>
    currentPlot.current?.setCursor({ left: currentPlot.current.valToPos(index, 'x'), top: 0 });

  useLayoutEffect(() => {
    const element = /** @type {HTMLElement} */ (container.current);
    const getSize = () => ({ width: element.clientWidth, height: HEIGHT });
    /** @type {uPlot.Options} */
    const options = {
      ...getSize(),
      padding: [10, 8, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false, y: false } },
      scales: {
        x: { time: false, range: [-0.5, points.length - 0.5] },
        y: { range: (_, min, max) => [Math.min(min ?? 0, 0), Math.max((max ?? 0) * 1.05, 10)] },
      },
      axes: buildAxes(scope, points),
      series: buildSeries(scope, points),
      hooks: {
        drawClear: [(plot) => drawBands(plot, points, scope.measure)],
        setCursor: [(plot) => setCursorLabel(points[plot.cursor.idx ?? -1]?.label ?? '')],
        ready: [() => cursorIndex >= 0 && moveCursor(cursorIndex)], // A refresh keeps the cursor.
      },
    };
    const plot = new uPlot(options, buildData(scope, points), element);
    currentPlot.current = plot;
    const observer = new ResizeObserver(() => plot.setSize(getSize()));
    observer.observe(element);
    const colorScheme = matchMedia('(prefers-color-scheme: dark)');
    colorScheme.onchange = () => plot.redraw();
    return () => {
      colorScheme.onchange = null;
      observer.disconnect();
      plot.destroy();
    };
  }, [points]);

  const point = points[cursorIndex];
  const selectPoint = point && onSelect && (() => onSelect(point));
  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    const lastIndex = points.length - 1;
    const previousIndex = point ? Math.max(cursorIndex - 1, 0) : lastIndex;
    const targets = {
      ArrowLeft: previousIndex,
      ArrowRight: Math.min(cursorIndex + 1, lastIndex),
      Home: 0,
      End: lastIndex,
    };
    const index = new Map(Object.entries(targets)).get(event.key);
    if (event.key === 'Enter') selectPoint?.();
    if (index === undefined) return;
    event.preventDefault();
    moveCursor(index);
  }
  const position = (cursorIndex + 0.5) / points.length;
  return html`<div class=${`chart ${onSelect ? 'selectable' : ''}`} tabindex="0" role="application"
    aria-label="Time series. Arrow keys read the values, and Enter opens their dates."
    onKeyDown=${handleKey} onBlur=${() => setCursorLabel('')}>
    <div ref=${container}
      onClick=${(/** @type {PointerEvent} */ event) => event.pointerType !== 'touch' && selectPoint?.()} />
    <div aria-live="polite">
      ${point && html`<${Tooltip} point=${point} position=${position} scope=${scope} />`}
    </div>
  </div>`;
}
