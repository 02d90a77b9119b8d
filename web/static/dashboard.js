// The signed-in page: one view, one batch, and the panels that show its answer.

import { useLayoutEffect, useMemo, useRef, useState } from 'preact/hooks';
import { addAggregators, rotateAggregators, useResource } from './api.js';
import { CoverageBanner } from './banner.js';
import { decodeBatch } from './batch.js';
import { compileFilter, indexCatalog, isTradingDuring, LOCATIONS, PRODUCTS } from './catalog.js';
import { Alert } from './controls.js';
import { hasProblem } from './coverage.js';
import { stepRange } from './grains.js';
import { HeatMapPanel } from './heatmap.js';
import { HelpPopovers } from './help.js';
import { html } from './html.js';
import { Leaderboard } from './leaderboard.js';
import { LiftPanel } from './lift.js';
import { MEASURES, setCurrencyDecimals } from './measures.js';
import { buildQueries, encodeBatch, getPanelScope } from './queries.js';
import { SeriesPanel } from './series.js';
import { Brand, FilterBar, Toolbar } from './toolbar.js';
import { Totals } from './totals.js';
import { applyChanges, checkRange, parseView, resolveView } from './view.js';

const REFRESH_INTERVAL_MS = 5000;
// The catalog is revalidated for its dates, which the preset ranges follow.
const CATALOG_INTERVAL_MS = 60_000;

/** @returns {[View, UpdateView]} */
function useView() {
  const [search, setSearch] = useState(location.search);
  useLayoutEffect(() => {
    const readLocation = () => setSearch(location.search);
    addEventListener('popstate', readLocation);
    return () => removeEventListener('popstate', readLocation);
  }, []);
  /** @type {UpdateView} */
  function updateView(changes, { shouldReplace = false } = {}) {
    const url = new URL(location.href);
    url.search = applyChanges(location.search, changes);
    if (url.search !== location.search) history[shouldReplace ? 'replaceState' : 'pushState'](null, '', url);
    setSearch(location.search);
  }
  return [useMemo(() => parseView(search), [search]), updateView];
}

/** @param {ControlProps} props */
function useShortcuts({ scope, catalog, updateView }) {
  useLayoutEffect(() => {
    /** @param {KeyboardEvent} event */
    function handleKey({ key, ctrlKey, metaKey, altKey }) {
      if (ctrlKey || metaKey || altKey || document.activeElement?.matches('input, select')) return;
      const measure = Object.keys(MEASURES)[Number(key) - 1];
      const direction = { '[': -1, ']': 1 }[key];
      if (measure) updateView({ measure });
      if (direction) updateView(stepRange(catalog, scope, direction));
    }
    addEventListener('keydown', handleKey);
    return () => removeEventListener('keydown', handleKey);
  }, [scope]);
}

/** @param {{ resource: ReturnType<typeof useResource> }} props */
function ResourceAlert({ resource: { error, loadedAt, reload } }) {
  if (!error) return null;
  const time = loadedAt?.toLocaleTimeString('en-GB');
  return html`<div id="connection" class="alert" role="alert">
    <span>${time && html`<strong>Not updated since ${time}. </strong>`}${error}</span>
    <button onClick=${reload}>Retry</button>
  </div>`;
}

/** @param {PanelProps} props */
function Panels(props) {
  const { results, scope, stores } = props;
  if (results.totals.error) return html`<${Alert}>${results.totals.error.message}<//>`;
  const panelScope = getPanelScope(scope, props.catalog);
  const emptyNotice = html`<${Alert}>No store that trades on these dates matches all of the chosen filters.<//>`;
  return html`${stores.length > 0 ? html`<${CoverageBanner} ...${props} />` : emptyNotice}
    <${Totals} ...${props} />
    ${results.control && html`<${LiftPanel} ...${props} />`}
    <${SeriesPanel} ...${props} scope=${panelScope} />
    <div class=${`boards ${scope.comparisons.length > 1 || scope.options.bounds === 'shown' ? 'wide' : ''}`}>
      <${Leaderboard} ...${props} scope=${panelScope} hierarchy=${LOCATIONS} />
      <${Leaderboard} ...${props} scope=${panelScope} hierarchy=${PRODUCTS} />
    </div>
    <${HeatMapPanel} ...${props} />`;
}

/**
 * Loads the batch of scope. While it loads, answer is the previous one, together with the scope that it answers.
 * @param {Scope} scope
 * @param {Catalog} catalog
 */
function useAnswer(scope, catalog) {
  const [problemStoreIDs, setProblemStoreIDs] = useState(/** @type {string[]} */ ([]));
  const queries = useMemo(() => buildQueries(scope, catalog, problemStoreIDs), [scope, problemStoreIDs]);
  const path = checkRange(scope) ? '' : 'v1/batch';
  /** @type {ReturnType<typeof useResource<BatchReply>>} */
  const resource = useResource(
    path,
    encodeBatch(queries, catalog),
    scope.options.live === 'on' ? REFRESH_INTERVAL_MS : 0,
  );
  const reply = resource.data;
  const batch = useMemo(() => {
    if (!reply) return null;
    const decoded = decodeBatch(reply, queries, catalog);
    const isSelected = compileFilter(scope.filter, LOCATIONS);
    const stores = decoded.batchStores.filter(
      ({ store, states }) => isSelected(store) && (states.length > 0 || isTradingDuring(store, scope)),
    );
    return { ...decoded, stores };
  }, [reply, catalog]);
  useLayoutEffect(() => {
    if (batch) setProblemStoreIDs(batch.stores.filter(hasProblem).map(({ store }) => store.id));
    // The aggregator may be on the minority side of a partition.
    if (reply?.coverage.unavailable.length) rotateAggregators();
  }, [batch]);

  const answer = useRef(/** @type {(typeof batch & { scope: Scope }) | null} */ (null));
  if (batch) answer.current = { ...batch, scope };
  else if (resource.error || !path) answer.current = null;
  return { resource, answer: answer.current, isLoading: Boolean(path) && !batch && !resource.error };
}

/** @param {{ view: View, updateView: UpdateView, catalog: Catalog, reloadCatalog: () => void }} props */
function Report({ view, updateView, catalog, reloadCatalog }) {
  const scope = useMemo(() => resolveView(view, catalog), [view, catalog]);
  const props = { scope, catalog, updateView };
  useShortcuts(props);
  const { resource, answer, isLoading } = useAnswer(scope, catalog);
  const revision = resource.data?.chain_revision ?? 0;
  useLayoutEffect(() => {
    if (revision > catalog.chain_revision) reloadCatalog();
  }, [revision]);
  // An unchanged refresh renders no panel.
  const panels = useMemo(
    () => answer && html`<${Panels} ...${props} ...${answer} view=${view} />`,
    [answer?.results, answer?.scope, view],
  );
  const rangeError = checkRange(scope);
  return html`<${Toolbar} ...${props} isStale=${Boolean(resource.error)} />
    <div class="sticky"><${FilterBar} ...${props} /><${ResourceAlert} resource=${resource} /></div>
    <main aria-busy=${isLoading}>${rangeError ? html`<${Alert}>${rangeError}<//>` : panels}</main>
    <${HelpPopovers} catalog=${catalog} />`;
}

export function Dashboard() {
  const [view, updateView] = useView();
  /** @type {ReturnType<typeof useResource<CatalogReply>>} */
  const resource = useResource('v1/catalog', undefined, view.options.live === 'on' ? CATALOG_INTERVAL_MS : 0);
  const catalog = useMemo(() => {
    addAggregators(resource.data?.aggregators ?? []); // Before the first batch, which an effect of Report sends.
    setCurrencyDecimals(resource.data?.currency_decimals);
    return resource.data && indexCatalog(resource.data);
  }, [resource.data]);
  if (!catalog) return html`<header class="toolbar"><${Brand} /></header><${ResourceAlert} resource=${resource} />`;
  return html`<${Report} view=${view} updateView=${updateView} catalog=${catalog} reloadCatalog=${resource.reload} />`;
}
