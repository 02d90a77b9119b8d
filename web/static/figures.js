// Figures with their bounds, and tables of them.

import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { ABSENCES } from './coverage.js';
import { html } from './html.js';
import {
  BASIS_POINTS,
  formatExact,
  formatField,
  getProvenSign,
  isBounded,
  isUnreleased,
  lacksBounds,
  readFigure,
} from './measures.js';

/** A change of under 5 basis points is printed as 0.0%. */
const MIN_COLORED_CHANGE = 5;
/** The widest bounds of a figure without a sign, as a share of it. Exports use the same. */
const MAX_UNSIGNED_WIDTH = 0.02;

/**
 * Reports whether the bounds are too wide to print the value alone. A percent change is measured against its base, and
 * always has a sign while its direction is uncertain.
 * @type {(figure: Figure, field: Field) => boolean}
 */
export function needsSign(figure, { statistic = '' }) {
  const { value, low, high } = figure;
  if (figure.hasMinorDoubt && lacksBounds(figure)) return false;
  if (value === null || low === null || high === null || (low <= 0 && high >= 0)) return isBounded(figure);
  return high - low > MAX_UNSIGNED_WIDTH * (statistic.endsWith('_change_bp') ? BASIS_POINTS : Math.abs(value));
}

/**
 * Returns the sign that precedes a figure's value, or an empty string.
 * @type {(figure: Figure, field: Field) => string}
 */
export function getSign(figure, field) {
  if (!needsSign(figure, field)) return '';
  return (figure.low === figure.value && '≥') || (figure.high === figure.value && '≤') || '≈';
}

/**
 * Returns what the bounds add to the value, or an empty string.
 * @type {(figure: Figure, field: Field, formatBound?: (bound: number) => string) => string}
 */
export function formatBounds(figure, field, formatBound) {
  // The API bounds a share's dividend and divisor independently. A bound outside 0 to 100% says nothing.
  const isShare = field.statistic === '_share_bp';
  const [low, high] = [figure.low, figure.high].map((bound) =>
    isShare && bound !== null && (bound < 0 || bound > BASIS_POINTS) ? null : bound,
  );
  const { value } = figure;
  /** @param {number} bound */
  const format = (bound) => formatBound?.(bound) ?? formatField(bound, field);
  if (!isBounded(figure)) return '';
  if (low === null) return high === null || high === value ? '' : `up to ${format(high)}`;
  if (high === null) return low === value ? '' : `at least ${format(low)}`;
  if (low === (value ?? 0) && !field.statistic?.includes('change')) return `up to ${format(high)}`;
  return `${format(low)} to ${format(high)}`;
}

/**
 * Gives a change without a value the bound that proves its direction, if one does.
 * @type {(figure: Figure) => Figure}
 */
export const substituteProvenBound = (figure) => ({
  ...figure,
  value: figure.value ?? [figure.high, null, figure.low][getProvenSign(figure) + 1],
});

/**
 * Returns the CSS class of a figure. A change is colored only if both bounds have the same sign.
 * @type {(figure: Figure, field: Field) => string}
 */
function classifyFigure({ low, high }, { measure, statistic }) {
  if (!statistic?.includes('change')) return '';
  if (measure.isNeutral) return 'neutral';
  if ((low ?? 0) >= MIN_COLORED_CHANGE) return 'favorable';
  return (high ?? 0) <= -MIN_COLORED_CHANGE ? 'unfavorable' : 'neutral';
}

/**
 * Reports whether a figure with returns is 0 and has no bounds. An unverified day causes that, without folding.
 * @type {(figure: Figure, measure: Measure) => boolean}
 */
export const isUnprovenReturnZero = ({ value, low, high }, { hasReturns }) =>
  Boolean(hasReturns) && value === 0 && low === null && high === null;

/** @param {{ reason: string, measure: Measure }} props */
export const Absence = ({ reason, measure }) =>
  reason === 'zero'
    ? html`<span class="figure">${measure.isRatio ? '–' : formatExact(0, measure)}</span>`
    : html`<span class=${`figure absent ${reason}`}>${ABSENCES[reason]}</span>`;

/** @typedef {{ field: Field, showsBounds?: boolean, formatValue?: typeof formatField }} FigureProps */

/** @param {FigureProps & { figure: Figure }} props */
export function FigureText({ figure: givenFigure, field, showsBounds, formatValue = formatField }) {
  const isChange = field.statistic?.includes('change');
  const figure = isChange ? substituteProvenBound(givenFigure) : givenFigure;
  const { value } = figure;
  if (value !== null && !isBounded(figure)) {
    return html`<span class=${`figure ${classifyFigure(figure, field)}`}>${formatValue(value, field)}</span>`;
  }
  const boundsText = formatBounds(figure, field);
  const bounds = showsBounds && boundsText && html` <span class="bounds">${boundsText}</span>`;
  const isRelative = isChange || field.statistic === '_share_bp';
  if (value === null && (isRelative || !isBounded(figure))) {
    return html`<span class="figure muted" title=${boundsText}>–</span>${bounds}`;
  }
  if (value === null || (value === 0 && !isRelative)) {
    const label = isUnprovenReturnZero(figure, field.measure) ? 'Unknown or zero' : ABSENCES.folded;
    return html`<span class="figure absent folded" title=${boundsText}>${label}</span>${bounds}`;
  }
  const sign = getSign(figure, field);
  return html`<span class=${`figure ${classifyFigure(figure, field)}`} title=${boundsText}>
      ${sign && html`<span class="sign">${sign}</span> `}${formatValue(value, field)}
    </span>${bounds}`;
}

/** @param {FigureProps & { row: Row }} props */
export const FieldText = ({ row, field, ...props }) =>
  !field.statistic && isUnreleased(row, field.measure)
    ? html`<${Absence} reason="unreleased" measure=${field.measure} />`
    : html`<${FigureText} figure=${readFigure(row, field)} field=${field} ...${props} />`;

/**
 * Reports whether row has an amount of measure, or may have a folded one. Otherwise coverage must explain the row.
 * @type {(row: Row | undefined, measure: Measure) => row is Row}
 */
export function hasAmount(row, measure) {
  const figure = readFigure(row ?? {}, { measure });
  return Boolean(figure.value) || (isBounded(figure) && !lacksBounds(figure));
}

/**
 * Returns absence, the reason why row has no amount, unless that is "zero" and the aggregator has not proved it, or
 * the row waits for its returns.
 * @type {(absence: string, row: Row | undefined, measure: Measure) => string}
 */
export function checkZero(absence, row, measure) {
  if (isUnreleased(row, measure) && !['unavailable', 'unrecorded', 'closed'].includes(absence)) return 'unreleased';
  const isAlwaysDefined = !measure.isRatio && !measure.countsBaskets;
  const isUnproven = row?.[measure.column] !== undefined && lacksBounds(readFigure(row, { measure }));
  return absence === 'zero' && isAlwaysDefined && isUnproven ? 'folded' : absence;
}

/** @typedef {{ id: string, header: Markup, row?: Row, getAbsence: () => string, isSelected?: boolean }} TableItem */
/**
 * listsFallsFirst makes the first click on a change sort it in ascending order.
 * @typedef {{ column: TableColumn, isAscending: boolean, listsFallsFirst: boolean, onSort: (sort: string) => void }
 *   } TableOrder
 */

/** Reports whether the page has the phone layout of panels.css. */
function useIsPhone() {
  const [media] = useState(() => matchMedia('(max-width: 700px)'));
  const [isPhone, setIsPhone] = useState(media.matches);
  useLayoutEffect(() => {
    const controller = new AbortController();
    media.addEventListener('change', () => setIsPhone(media.matches), controller);
    return () => controller.abort();
  }, []);
  return isPhone;
}

/** @param {{ column: TableColumn, order?: TableOrder }} props */
function ColumnHeader({ column: { id, label, comparison }, order }) {
  if (!order) return html`<th scope="col" class="number" data-column=${id}>${label}</th>`;
  const direction = order.column.id === id ? (order.isAscending ? 'ascending' : 'descending') : undefined;
  const sortsAscending = direction ? direction === 'descending' : order.listsFallsFirst && comparison;
  return html`<th scope="col" class="number" data-column=${id} aria-sort=${direction}>
    <button onClick=${() => order.onSort(sortsAscending ? id : `-${id}`)}>${label}</button>
  </th>`;
}

/**
 * @param {{ scope: Scope, label: string, columns: TableColumn[], items: TableItem[], footerItems: TableItem[],
 *   order?: TableOrder, isRanked?: boolean, children?: Markup }} props
 */
export function FigureTable({ scope, label, columns: givenColumns, items, footerItems, order, isRanked, children }) {
  const scroller = useRef(/** @type {HTMLElement | null} */ (null));
  useLayoutEffect(() => {
    scroller.current?.scrollTo({ top: 0 });
  }, [order?.column.id, order?.isAscending, isRanked, label]);
  const { measure, comparisons } = scope;
  const showsBounds = scope.options.bounds === 'shown';
  // A phone has room for two figures, which must be the value and its change.
  const ownColumns = givenColumns.filter(({ comparison }) => !comparison);
  const leadingCount = useIsPhone() ? 1 : ownColumns.length;
  const columnGroups = [
    ownColumns.slice(0, leadingCount),
    ...comparisons.map((comparison) => givenColumns.filter((column) => column.comparison === comparison)),
    ownColumns.slice(leadingCount),
  ].filter((group) => group.length > 0);
  const columns = columnGroups.flat();
  const maxValue = items.reduce((max, { row }) => Math.max(max, row?.[measure.column] ?? 0), 1);

  /** @param {TableItem} item */
  function renderItem({ id, header, row, getAbsence, isSelected }) {
    const reason = hasAmount(row, measure) ? '' : checkZero(getAbsence(), row, measure);
    // A store that was shut, or sold nothing, still has a true change.
    const hasFigures = row && ['', 'zero', 'moved', 'unverified', 'unreleased', 'closed'].includes(reason);
    /** @param {TableColumn} field The change of a folded row can have bounds, although its value has none. */
    const isShown = (field) => hasFigures || (row && reason === 'folded' && field.comparison);
    const cells = columns.map((field) => isShown(field) && html`<${FieldText} ...${{ row, field, showsBounds }} />`);
    if (reason && (reason !== 'zero' || !row)) cells[0] = html`<${Absence} reason=${reason} measure=${measure} />`;
    const style = { '--share': Math.max(row?.[measure.column] ?? 0, 0) / maxValue };
    return html`<tr key=${id} class=${isSelected ? 'selected' : ''}>
      <th scope="row" style=${style}>${header}</th>
      ${cells.map((cell, index) => html`<td class="number" data-column=${columns[index].id}>${cell}</td>`)}
    </tr>`;
  }
  /** @param {TableColumn[]} group */
  function renderGroupHeader(group) {
    const { comparison } = group[0];
    return html`<th scope="colgroup" colspan=${group.length}>${comparison && `Change from ${comparison.label}`}</th>`;
  }
  return html`<div class="scroll" ref=${scroller} tabindex="0" role="region" aria-label=${label}>
    <table class=${`figures ${isRanked ? 'ranked' : ''}`}>
      <thead>
        ${comparisons.length > 0 && html`<tr><th />${columnGroups.map(renderGroupHeader)}</tr>`}
        <tr>
          <th scope="col">${label}</th>
          ${columns.map((column) => html`<${ColumnHeader} key=${column.id} column=${column} order=${order} />`)}
        </tr>
      </thead>
      <tbody>${items.map(renderItem)}</tbody>
      <tfoot>${footerItems.map(renderItem)}</tfoot>
    </table>
    ${children}
  </div>`;
}
