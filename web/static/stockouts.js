// Categories that have probably run out: by store on the latest day, and in a ranking of falls.

import { useMemo } from 'preact/hooks';
import { SLOW_REFRESH_INTERVAL_MS, useResource } from './api.js';
import { getName } from './catalog.js';
import { EmptyState, Panel } from './controls.js';
import { formatStoreNames } from './coverage.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { BASIS_POINTS, formatExact, formatInteger, MEASURES } from './measures.js';

/** The list costs as much as many pages, so a larger selection loads it only on request. */
const MAX_AUTOMATIC_STORES = 200;
/** A category has stopped if its share of store-days with a cell has fallen from this much to the remainder. */
const USUAL_OWN_RATE = 0.8 * BASIS_POINTS;
/** It also needs this many times the privacy threshold in earlier baskets. Fewer can be folded by chance. */
const MIN_BASKET_FACTOR = 5;

/**
 * Returns the earlier sales of each category of result that has all but stopped selling, largest first. Such a category
 * has no change, because its sales may be folded.
 * @type {(result: Result | undefined, catalog: Catalog) => Map<string, number>}
 */
export function useStoppedCategories(result, catalog) {
  const category = (result?.rows ?? []).flatMap(({ labels: [id], row }) => {
    const [previous, current] = [row.own_cell_rate_bp_previous ?? 0, row.own_cell_rate_bp_current ?? BASIS_POINTS];
    return id && previous >= USUAL_OWN_RATE && current <= BASIS_POINTS - USUAL_OWN_RATE ? id : [];
  });
  const query = {
    ...result?.query,
    filter: { ...result?.query.filter, category: category.sort() },
    columns: ['sales_cents_previous', 'footfall_previous'],
    order_by: '-sales_cents_previous',
  };
  /** @type {ReturnType<typeof useResource<{ rows: ({ category: string } & Record<string, number>)[] }>>} */
  const { data } = useResource(category.length > 0 ? 'v1/query' : '', JSON.stringify(query), SLOW_REFRESH_INTERVAL_MS);
  return useMemo(() => {
    const rows = data?.rows.filter((row) => row.footfall_previous >= MIN_BASKET_FACTOR * catalog.min_shoppers);
    return new Map(rows?.map((row) => [row.category, row.sales_cents_previous]));
  }, [data]);
}

/** @type {(reply: StockOutsReply, catalog: Catalog) => string} */
function describeUncheckedStores({ coverage }, catalog) {
  if (!coverage) return 'This server has not been upgraded, and does not say which stores it could not check.';
  const ids = [...coverage.unavailable, ...coverage.behind];
  const stores = ids.map((id) => ({ store: catalog.members.store.get(id) ?? { id } }));
  return stores.length > 0 ? `Not checked since their last hour received: ${formatStoreNames(stores)}.` : '';
}

/** @param {PanelProps} props */
function StockOutList({ results: { totals }, scope, catalog, updateView }) {
  const { from, to, filter } = totals.query;
  const intervalMs = scope.options.live === 'on' ? SLOW_REFRESH_INTERVAL_MS : 0;
  /** @type {ReturnType<typeof useResource<StockOutsReply>>} */
  const { data, error } = useResource('v1/estimates/stock-outs', JSON.stringify({ from, to, filter }), intervalMs);
  if (!data) return html`<p class="note">${error || 'Checking…'}</p>`;
  const notes = [
    data.checked_store_count < data.store_count &&
      `Only the ${formatInteger(data.checked_store_count)} largest stores are checked. Choose a region for others.`,
    describeUncheckedStores(data, catalog),
  ];
  const limitNote = notes.filter(Boolean).map((text) => html`<p class="note">${text}</p>`);
  if (data.stock_outs.length === 0) {
    const text =
      data.checked_store_count > 0
        ? 'None found. Only popular categories in large stores can be checked.'
        : 'Not checked: no selected store has sent sales of this day.';
    return html`<p class="note">${text}</p>${limitNote}`;
  }
  /** @param {StockOutsReply['stock_outs'][number]} stockOut */
  const renderRow = ({ store, category, since, usual_sales_cents }) => html`<tr key=${`${store} ${category}`}>
    <th scope="row">
      <button onClick=${() => updateView({ store, category })}>${getName(catalog, 'store', store)}</button>
    </th>
    <td>${getName(catalog, 'category', category)}</td>
    <td class="number">${since.slice(11)}:00</td>
    <td class="number">${formatExact(usual_sales_cents, MEASURES.sales)}</td>
  </tr>`;
  return html`<div class="scroll" tabindex="0" role="region" aria-label="Stock-outs"><table class="ruled">
    <thead><tr>
      <th>Store</th><th>Category</th><th class="number">Missing since</th><th class="number">Usual sales since then</th>
    </tr></thead>
    <tbody>${data.stock_outs.map(renderRow)}</tbody>
  </table></div>${limitNote}`;
}

/** @param {PanelProps} props */
export function StockOutPanel(props) {
  const { scope, catalog, stores, updateView } = props;
  if (scope.dayCount > 1 || ![catalog.latestDay, catalog.ranges.today.to].includes(scope.to)) return null;
  const isShown = stores.length <= MAX_AUTOMATIC_STORES || scope.options.stock_outs === 'shown';
  const button = html`<${EmptyState}>
    <button onClick=${() => updateView({ stock_outs: 'shown' })}>Check the largest stores</button>
  <//>`;
  return html`<${Panel} id="stock-outs" title="Probably out of stock" filter=${scope.filter} catalog=${catalog}
    controls=${html`<${HelpButton} topic="stock_outs" />`}>
    ${isShown ? html`<${StockOutList} ...${props} />` : button}
  <//>`;
}
