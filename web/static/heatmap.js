// One business day, store by local hour. Over several days, a cell could be partly known, folded and missing at once.

import { isTradingDuring } from './catalog.js';
import { EmptyState, Legend, Panel, Segments, Stepper, StoreBadge } from './controls.js';
import { ABSENCES, classifyAbsence, classifyStore, hasProblem } from './coverage.js';
import { addDays, containsDay, formatShortDay, getBusinessHour, getStartHour, HOURS } from './dates.js';
import { Absence, checkZero, FieldText, formatBounds, getSign, hasAmount } from './figures.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { formatCompact, formatExact, formatInteger, isUnreleased, readFigure } from './measures.js';
import { getHeatPage, HEAT_PAGE_SIZE } from './queries.js';
import { explainUndefinedMeasure } from './view.js';

/** The number of shades. Each has a text color in panels.css. */
const SHADE_COUNT = 6;
const LEGEND = { shades: 'Low to high', zero: 'Zero', folded: ABSENCES.folded, missing: ABSENCES.missing };

/**
 * Returns the page's part of the ranking: the stores with a row, then the other trading ones.
 * @type {(props: PanelProps) => StoreCoverage[]}
 */
function listPageStores({ results: { heatStores, heatEarlierStores }, stores }) {
  const { query } = heatStores;
  const entries = new Map(stores.map((entry) => [entry.store.id, entry]));
  const rankedIDs = [...(heatEarlierStores?.rows ?? []), ...heatStores.rows].map(({ labels }) => labels[0] ?? '');
  const selected = query.filter.store?.flatMap((id) => entries.get(id) ?? []) ?? stores;
  const tradingIDs = selected.filter(({ store }) => isTradingDuring(store, query)).map(({ store }) => store.id);
  const pageIDs = [...new Set([...rankedIDs, ...tradingIDs])].slice(query.offset).slice(0, HEAT_PAGE_SIZE);
  return pageIDs.flatMap((id) => entries.get(id) ?? []);
}

/** @param {PanelProps} props */
function HeatGrid(props) {
  const {
    results: { heatStores, heatHours },
    scope,
    updateView,
  } = props;
  const { measure, heatDay } = scope;
  const showsBounds = scope.options.bounds === 'shown';
  const entries = heatStores ? listPageStores(props) : [];
  const emptyText = heatStores ? 'No store to list for this day.' : 'No store with a problem to list.';
  if (entries.length === 0) return html`<${EmptyState}>${emptyText}<//>`;
  const refundNotice = explainUndefinedMeasure(scope, { hasHours: true });
  const dayRows = new Map(heatStores.rows.map(({ labels, row }) => [labels[0], row]));
  const hourRows = new Map(heatHours.rows.map(({ labels: [id, hour], row }) => [`${hour} ${id}`, row]));
  /** @type {(id: string, hour: number) => number} */
  const getValue = (id, hour) => hourRows.get(`${hour} ${id}`)?.[measure.column] ?? 0;
  const maxValue = Math.max(1, ...entries.flatMap(({ store }) => HOURS.map((hour) => getValue(store.id, hour))));

  /** @type {(entry: StoreCoverage, hour: number) => string} */
  function classifyEmptyHour(entry, hour) {
    const { id } = entry.store;
    const localHour = getBusinessHour(heatDay, hour, getStartHour(heatDay, entry.store));
    const reason = classifyStore(entry, heatHours.query, localHour);
    const isWithholding =
      (dayRows.has(id) ? heatHours : heatStores).status === 'partial' && entry.states.includes('withholding');
    const canBeFolded =
      isWithholding ||
      heatStores.has_unbounded_rows ||
      heatHours.has_unbounded_rows ||
      hourRows.has(`null ${id}`) ||
      hasAmount(hourRows.get(`${hour} ${id}`), measure);
    if (reason !== 'zero') return reason;
    if (isUnreleased(dayRows.get(id), measure)) return 'unreleased';
    if (!dayRows.has(id) && classifyAbsence([entry], heatStores) === 'moved') return 'moved';
    return canBeFolded ? 'folded' : checkZero(reason, hourRows.get(`${hour} ${id}`), measure);
  }
  /** @type {(entry: StoreCoverage, hour: number) => Markup} */
  function renderHour(entry, hour) {
    const { id, name } = entry.store;
    const value = getValue(id, hour);
    const subject = `${name || id}, ${hour}:00`;
    if (value === 0) {
      const reason = classifyEmptyHour(entry, hour);
      return html`<td class=${reason} title="${subject}: ${ABSENCES[reason]}">${reason === 'zero' && '0'}</td>`;
    }
    const shade = Math.max(Math.ceil((value / maxValue) * SHADE_COUNT), 1);
    const row = hourRows.get(`${hour} ${id}`) ?? {};
    const figure = readFigure(row, { measure });
    const sign = getSign(figure, { measure });
    const title = [`${subject}: ${sign}${formatExact(value, measure)}`, formatBounds(figure, { measure })];
    const bounds = showsBounds && formatBounds(figure, { measure }, (bound) => formatCompact(bound, measure));
    return html`<td class="value" data-shade=${shade} title=${title.filter(Boolean).join(', ')}>
      ${(showsBounds || !row.has_minor_folding) && sign}${formatCompact(value, measure)}
      ${bounds && html` <span class="bounds">${bounds}</span>`}
    </td>`;
  }
  /** @param {StoreCoverage} entry */
  function renderStore(entry) {
    const { id, name } = entry.store;
    const row = dayRows.get(id);
    // The day's row includes the category breakdown, which the hourly rows do not.
    const hourlessAmount = HOURS.reduce((rest, hour) => rest - getValue(id, hour), row?.[measure.column] ?? 0);
    const dayTotal = hasAmount(row, measure)
      ? html`<${FieldText} row=${row} field=${{ measure }} showsBounds=${showsBounds} />`
      : html`<${Absence} reason=${checkZero(classifyAbsence([entry], heatStores), row, measure)} measure=${measure} />`;
    return html`<tr key=${id} data-id=${id}>
      <th scope="row">
        <button title=${id} onClick=${() => updateView({ store: id, location_level: 'store' })}>
          <span>${name || id}</span>${hasProblem(entry) && html`<${StoreBadge} entry=${entry} />`}
        </button>
      </th>
      ${refundNotice ? html`<td colspan=${HOURS.length} />` : HOURS.map((hour) => renderHour(entry, hour))}
      <td class="hourless">${hourlessAmount !== 0 && !measure.isRatio && formatCompact(hourlessAmount, measure)}</td>
      <td class="number">${dayTotal}</td>
    </tr>`;
  }
  return html`${refundNotice && html`<p class="note">${refundNotice}</p>`}
  <div class="scroll" tabindex="0" role="region" aria-label="Stores by hour"><table class="heat-map">
    <thead><tr>
      <th scope="col">Store</th>
      ${HOURS.map((hour) => html`<th scope="col">${hour}</th>`)}
      <th scope="col">No hour<${HelpButton} topic="folded" /></th>
      <th scope="col" class="number">Whole day</th>
    </tr></thead>
    <tbody>${entries.map(renderStore)}</tbody>
  </table></div>`;
}

/** @param {PanelProps} props */
function HeatPager({ results: { heatStores, heatEarlierStores }, stores, scope, updateView }) {
  const page = getHeatPage(scope);
  const isProblemsOnly = scope.options.heat_order === 'coverage';
  // A store can have sales on a day of closure.
  const rankedIDs = new Set([heatStores, heatEarlierStores].flatMap((result) => result?.rows.map((r) => r.labels[0])));
  /** @param {StoreCoverage} entry */
  const isListed = ({ store }) => rankedIDs.has(store.id) || isTradingDuring(store, heatStores.query);
  const storeCount = stores.filter(isProblemsOnly ? hasProblem : isListed).length;
  const pageCount = Math.ceil(storeCount / HEAT_PAGE_SIZE);
  const hasNext = page + 1 < pageCount;
  if (page === 0 && !hasNext) return null;
  return html`<${Stepper} noun="stores" updateView=${updateView}
    previous=${page > 0 && { heat_page: String(Math.min(page, pageCount) - 1) }}
    next=${hasNext && { heat_page: String(page + 1) }}>
    Page ${formatInteger(page + 1)} of ${formatInteger(pageCount)}
  <//>`;
}

/** @param {PanelProps} props */
export function HeatMapPanel(props) {
  const { results, scope, catalog, updateView } = props;
  const [previous, next] = [-1, 1]
    .map((step) => addDays(scope.heatDay, step))
    .map((day) => containsDay(scope, day) && { heat_day: day });
  const controls = html`<${Stepper} noun="day" previous=${previous} next=${next} updateView=${updateView}>
      ${formatShortDay(scope.heatDay)}
    <//>
    <${Segments} label="Stores" options=${{ value: 'Largest first', coverage: 'With problems' }}
      value=${scope.options.heat_order}
      onChange=${(/** @type {string} */ heat_order) => updateView({ heat_order })} />`;
  // The hours cover only the page's stores that have a row, so their status omits the stores that have sent nothing.
  const result = results.heatHours && { ...results.heatHours, status: results.heatStores.status };
  const { filter } = results.totals.query;
  const problemIDs = props.stores.filter(hasProblem).map(({ store }) => store.id);
  const exportFilter = scope.options.heat_order === 'coverage' ? { ...filter, store: problemIDs } : filter;
  const hasUnreleased = results.heatStores?.rows.some(({ row }) => isUnreleased(row, scope.measure));
  const legend = { ...LEGEND, ...(hasUnreleased && { folded: 'Not released yet, folded or zero' }) };
  const hasHours = result && !explainUndefinedMeasure(scope, { hasHours: true });
  const hasUnsignedHours = results.heatHours?.rows.some(({ row }) => row.has_minor_folding);
  const foldingNote = html`<span class="note">Any hour may lack a part of the amount under "No hour".</span>`;
  return html`<${Panel} id="heat" title=${`${scope.measure.label} by store and local hour`} filter=${scope.filter}
    catalog=${catalog} result=${result} controls=${controls} notice=${explainUndefinedMeasure(scope, {})}
    exportQuery=${hasHours ? { ...results.heatHours.query, filter: exportFilter } : null}
    keepsDates=${scope.options.heat_order === 'coverage'}>
    <${HeatGrid} ...${props} />
    <footer><${Legend} items=${legend} />${hasUnsignedHours && foldingNote}<${HeatPager} ...${props} /></footer>
  <//>`;
}
