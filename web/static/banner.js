// The banner that says whether everything has arrived, and its table of stores.

import { getName, searchMembers } from './catalog.js';
import { SearchBox, StoreBadge } from './controls.js';
import { compareSeverity, describeStoreCoverage, formatStoreNames, hasProblem, selectStores } from './coverage.js';
import { formatDay, formatHour, formatRange } from './dates.js';
import { needsSign } from './figures.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { MAX_FOLDED_SHARE } from './materiality.js';
import { formatCount, formatInteger, formatShare, isUnreleased, MEASURES, readFigure } from './measures.js';

const MAX_TABLE_ROWS = 200;

/** @type {(matches: StoreCoverage[], description: string, topic?: string) => Markup} */
function renderStores(matches, description, topic) {
  if (matches.length === 0) return null;
  return html`<li>
    <strong>${formatCount(matches.length, 'store')} ${description}</strong>: ${formatStoreNames(matches)}
    ${topic && html`<${HelpButton} topic=${topic} />`}
  </li>`;
}

/** @type {(stores: StoreCoverage[], totals: Result) => Markup[]} */
function listCauses(stores, { no_data_before: firstDay }) {
  const behind = selectStores(stores, 'behind');
  const [oldestHour] = behind
    .map((entry) => entry.missingFrom)
    .filter(Boolean)
    .sort();
  const since = oldestHour ? `${behind.length > 1 ? ', the longest' : ''} since ${formatHour(oldestHour)}` : '';
  // The headline covers the stores that started on firstDay.
  const startedLater = selectStores(stores, 'unrecorded').filter(({ gaps }) =>
    gaps.some(({ reason, to }) => reason === 'before_recording' && to >= (firstDay ?? '')),
  );
  return [
    renderStores(selectStores(stores, 'unavailable'), 'unavailable and left out', 'unavailable'),
    renderStores(behind, `behind${since}`, 'behind'),
    renderStores(selectStores(stores, 'gap'), 'with days that may lack sales'),
    renderStores(startedLater, 'started recording later'),
    renderStores(selectStores(stores, 'cleared'), 'with days that the operator has accepted as they are'),
    renderStores(selectStores(stores, 'replayed'), 'with resent sales that have no hour or category', 'replayed'),
    renderStores(selectStores(stores, 'posted_late'), 'with a few sales posted on a later day', 'posted_late'),
  ].filter(Boolean);
}

/**
 * Describes the local hours up to which the healthy stores have reported. They differ between time zones.
 * @param {StoreCoverage[]} stores
 */
function describeProgress(stores) {
  const hours = [...new Set(stores.filter((entry) => !hasProblem(entry)).map((entry) => entry.missingFrom))].sort();
  if (!hours[0]) return 'These dates have not ended.';
  const laterZones = hours.length > 1 ? `, and to ${hours[hours.length - 1].slice(11)}:00 in the east` : '';
  return `In progress: sales up to ${formatHour(hours[0])} store time${laterZones}.`;
}

/**
 * Names the days only if the stores share one range. The table of stores has the others.
 * @param {StoreCoverage[]} stores
 */
function describeUnverified(stores) {
  const [days] = stores[0].unverifiedDays ?? [];
  const isShared = stores.every((entry) =>
    entry.unverifiedDays?.every(({ from, to }) => from === days.from && to === days.to),
  );
  const dates = isShared ? formatRange(days) : 'some days';
  return `Not yet checked against till totals: ${formatStoreNames(stores)}, ${dates}.`;
}

/** @param {PanelProps} props */
function StoreTable({ stores, catalog, view, updateView }) {
  const text = view.options.coverage_search;
  const matchingStores = new Set(searchMembers(catalog, 'store', text));
  const matches = stores.filter(({ store }) => matchingStores.has(store)).sort(compareSeverity);
  /** @param {StoreCoverage} entry */
  const renderRow = (entry) => html`<tr key=${entry.store.id}>
    <th scope="row">${entry.store.name} <span class="muted">${entry.store.id}</span></th>
    <td>${getName(catalog, 'region', entry.store.region)}</td>
    <td><${StoreBadge} entry=${entry} /></td>
    <td>${describeStoreCoverage(entry)}</td>
    <td class="number" data-label="Version">${entry.version ?? 'unknown'}</td>
  </tr>`;
  const limitNote = `The first ${MAX_TABLE_ROWS} of ${formatInteger(matches.length)}. Search for others.`;
  return html`<div id="store-table">
    <${SearchBox} name="coverage_search" label="Find a store" value=${text}
      onSearch=${(/** @type {string} */ coverage_search) => updateView({ coverage_search }, 'coverage_search')} />
    <div class="scroll" tabindex="0" role="region" aria-label="Stores">
      <table class="ruled stacked">
        <thead><tr>
          <th>Store</th><th>Region</th><th>State</th><th>Detail</th><th class="number">Version</th>
        </tr></thead>
        <tbody>${matches.slice(0, MAX_TABLE_ROWS).map(renderRow)}</tbody>
      </table>
    </div>
    ${matches.length > MAX_TABLE_ROWS && html`<p class="note">${limitNote}</p>`}
  </div>`;
}

/**
 * Returns the folded share of sales, and what those sales lack. The product board's share is preferred, since only a
 * query by category reads the weekly breakdowns.
 * @type {(results: PanelProps['results']) => { share: number, detail: string }}
 */
function measureFolding({ totals: { total }, product }) {
  const sales = total.sales_cents ?? 0;
  if (!sales) return { share: 0, detail: '' };
  if (product?.total?.sales_cents !== sales) {
    return { share: (total.folded_sales_cents ?? 0) / sales, detail: 'category by day' };
  }
  const foldedSales = product.rows.find(({ labels }) => labels[0] === null)?.row.sales_cents ?? 0;
  return { share: foldedSales / sales, detail: product.query.group_by?.[0] ?? '' };
}

/** @param {PanelProps} props */
export function CoverageBanner(props) {
  const {
    results: { totals },
    stores,
    scope,
    view,
    updateView,
  } = props;
  const folding = measureFolding(props.results);
  const showsFolding = folding.share !== 0 && (scope.showsDetails || folding.share > MAX_FOLDED_SHARE);
  const isUnavailable = stores.every((entry) => entry.version === null);
  const openCount = stores.filter((entry) => !hasProblem(entry) && entry.states.includes('withholding')).length;
  const hasStarted = stores.some((entry) => entry.missingFrom > scope.from);
  const causes = listCauses(stores, totals);
  const unverified = selectStores(stores, 'unverified');
  const cause = selectStores(stores, 'replayed').length > 0 ? 'for privacy or after a data loss' : 'for privacy';
  const foldedReason = openCount > 0 ? ` yet, ${cause}. More detail comes when a day closes.` : `, ${cause}.`;
  const salesField = { measure: MEASURES.sales };
  const mayLackSales = scope.hasProductFilter && needsSign(readFigure(totals.total, salesField), salesField);
  const showsReturns = scope.measure.hasReturns || isUnreleased(totals.total, MEASURES.returns);
  const pendingCount =
    showsReturns && totals.query.refund_basis === 'sale_date' ? totals.pending_return_store_count : 0;
  const notes = [
    totals.no_data_before && [`No data before ${formatDay(totals.no_data_before)}.`],
    !totals.has_ended && !isUnavailable && [hasStarted ? describeProgress(stores) : 'These dates have not ended.'],
    totals.has_ended && openCount > 0 && [`A day is still open in ${formatCount(openCount, 'store')}.`, 'withholding'],
    showsFolding && [`${formatShare(folding.share)} of sales have no ${folding.detail}${foldedReason}`, 'folded'],
    mayLackSales && ['Folded sales may also belong to these products.', 'bounds'],
    unverified.length > 0 && [describeUnverified(unverified), 'unverified'],
    pendingCount > 0 && [`Returns of any sale date may be unsent in ${formatCount(pendingCount, 'store')}.`],
  ].filter(Array.isArray);
  const statusText = totals.status === 'complete' ? 'Complete' : 'Partial';
  const isOpen = view.options.coverage === 'open';
  return html`<section id="coverage" aria-label="Coverage"
    class=${`card ${stores.some(hasProblem) ? 'warning' : totals.status}`}>
    <div class="coverage-line">
      <div role="status">
        <span>
          <strong class="coverage-status">${isUnavailable ? 'Unavailable' : statusText}</strong>
          <${HelpButton} topic="status" />
        </span>
        ${notes.map(([text, topic]) => html`<span>${text}${topic && html`<${HelpButton} topic=${topic} />`}</span>`)}
      </div>
      <button id="store-list" aria-expanded=${isOpen} onClick=${() => updateView({ coverage: isOpen ? '' : 'open' })}>
        ${formatCount(stores.length, 'store')}
      </button>
    </div>
    ${causes.length > 0 && html`<ul>${causes}</ul>`}
    ${isOpen && html`<${StoreTable} ...${props} />`}
  </section>`;
}
