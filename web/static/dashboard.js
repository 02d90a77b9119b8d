// The signed-in page: one view, one batch, and the panels that show its answer.

import { useLayoutEffect, useMemo, useRef, useState } from 'preact/hooks';
import { AlertsPage } from './alerts.js';
import { explainInvalidQuery, useResource } from './api.js';
import { CoverageBanner } from './banner.js';
import { decodeBatch } from './batch.js';
import {
  compileFilter,
  formatDimension,
  getName,
  indexCatalog,
  LOCATIONS,
  PRODUCTS,
  pickHierarchy,
} from './catalog.js';
import { ClosedDays } from './closed.js';
import { Alert, ResetLink, ResourceAlert, ServerText, StickyBar } from './controls.js';
import { hasProblem, isExpected, UNAVAILABLE_CAUSE } from './coverage.js';
import { ExplainPanel } from './explain.js';
import { PAGE_URL, preferAggregators, rotateAggregators, setAggregators } from './failover.js';
import { stepRange } from './grains.js';
import { HeatMapPanel } from './heatmap.js';
import { HelpPopovers } from './help.js';
import { html } from './html.js';
import { isKeyboardCaptured } from './input.js';
import { Leaderboard } from './leaderboard.js';
import { LiftPanel } from './lift.js';
import { addListsAsGroups, ListMenu, LostListsAlert, useStoreLists } from './lists.js';
import { buildWeightQuery, computeStoreWeights, flagMinorDoubts } from './materiality.js';
import { MEASURES, setCurrency } from './measures.js';
import { unpackBatch } from './packed.js';
import { buildQueries, encodeBatch, getPanelScope } from './queries.js';
import { SeriesPanel } from './series.js';
import { signOut } from './signin.js';
import { StockOutPanel } from './stockouts.js';
import { StoresPage } from './stores.js';
import { Brand, FilterBar, Toolbar } from './toolbar.js';
import { Totals } from './totals.js';
import { applyChanges, checkRange, parseView, resolveView } from './view.js';
import { mayLackChosenSales, WholeWeeksOffer } from './weeks.js';

const REFRESH_INTERVAL_MS = 5000;
// The catalog is revalidated for its dates, which the preset ranges follow.
const CATALOG_INTERVAL_MS = 60_000;
const WEIGHT_INTERVAL_MS = 3_600_000;
const BATCH_PATH = 'v1/batch?format=packed';

/** @returns {[View, UpdateView]} */
function useView() {
  const [search, setSearch] = useState(location.search);
  // The editKey that created the current history entry. No other update may replace that entry.
  const entryEditKey = useRef(/** @type {unknown} */ (undefined));
  useLayoutEffect(() => {
    function readLocation() {
      entryEditKey.current = undefined;
      setSearch(location.search);
    }
    addEventListener('popstate', readLocation);
    return () => removeEventListener('popstate', readLocation);
  }, []);
  /** @type {UpdateView} */
  function updateView(changes, editKey) {
    const url = new URL(location.href);
    url.search = applyChanges(location.search, changes);
    if (url.search === location.search) return;
    history[editKey && editKey === entryEditKey.current ? 'replaceState' : 'pushState'](null, '', url);
    entryEditKey.current = editKey;
    setSearch(location.search);
  }
  return [useMemo(() => parseView(search), [search]), updateView];
}

/** @param {ControlProps} props */
function useShortcuts({ scope, catalog, updateView }) {
  useLayoutEffect(() => {
    /** @param {KeyboardEvent} event */
    function handleKey({ key, ctrlKey, metaKey, altKey }) {
      if (ctrlKey || metaKey || altKey || isKeyboardCaptured()) return;
      const measure = Object.keys(MEASURES)[Number(key) - 1];
      const direction = { '[': -1, ']': 1 }[key];
      if (measure) updateView({ measure });
      if (direction) updateView(stepRange(catalog, scope, direction));
    }
    addEventListener('keydown', handleKey);
    return () => removeEventListener('keydown', handleKey);
  }, [scope]);
}

/**
 * A reply without any store has no figures, and must not replace earlier ones.
 * @param {BatchReply} reply
 */
const checkBatch = ({ stores, coverage }) =>
  stores.length === 0 && coverage.unavailable.length > 0 ? `Every store is unavailable. ${UNAVAILABLE_CAUSE}` : '';

/** @param {{ updateView: UpdateView, names: string[], children: Markup }} props */
function ParameterAlert({ names, updateView, children }) {
  const removeParameters = () => updateView(Object.fromEntries(names.map((name) => [name, ''])));
  return html`<${Alert}><span>${children}</span><button onClick=${removeParameters}>Remove</button><//>`;
}

/**
 * Finds the filters of hierarchy that exclude each other, as after a store or a category has moved. If isEmpty, the
 * aggregator sums nothing, and its 0 describes no store or category.
 * @type {(props: PanelProps, hierarchy: Hierarchy) => { isEmpty: boolean, alert: Markup }}
 */
function checkFilter({ scope: { filter }, catalog, updateView }, hierarchy) {
  const { child } = hierarchy;
  const dimensions = Object.keys(pickHierarchy(filter, hierarchy));
  const [members, passesFilter] = [catalog.members[child], compileFilter(filter, hierarchy)];
  const isEmpty = dimensions.length > 0 && ![...members.values()].some(passesFilter);
  const excluded = (filter[child] ?? []).flatMap((id) => members.get(id) ?? []).filter((m) => !passesFilter(m));
  if (!isEmpty && excluded.length === 0) return { isEmpty, alert: null };
  const otherDimensions = dimensions.filter((dimension) => dimension !== child);
  const names = excluded.map(({ id }) => getName(catalog, child, id)).join(', ');
  const alert = html`<${ParameterAlert} names=${otherDimensions} updateView=${updateView}>
    ${isEmpty && `No ${child} matches all of the chosen filters. `}
    ${names && `The ${otherDimensions.map(formatDimension).join(' or ')} filter excludes ${names}.`}
  <//>`;
  return { isEmpty, alert };
}

/** @param {PanelProps} props */
function CheckedPanels(props) {
  const error = props.results.totals.error ?? props.results.control?.error;
  if (error) {
    return html`<${Alert}>
      <span>${explainInvalidQuery(error.message)}</span><${ServerText}>${error.message}<//><${ResetLink} />
    <//>`;
  }
  const checks = [LOCATIONS, PRODUCTS].map((hierarchy) => checkFilter(props, hierarchy));
  return html`${checks.map(({ alert }) => alert)}
    ${!checks.some(({ isEmpty }) => isEmpty) && html`<${Panels} ...${props} />`}`;
}

/** @param {PanelProps} props */
function Panels(props) {
  const { results, scope, stores } = props;
  const panelScope = getPanelScope(scope, props.catalog);
  const emptyNotice = html`<${Alert}>No store that trades on these dates matches all of the chosen filters.<//>`;
  return html`${stores.length > 0 ? html`<${CoverageBanner} ...${props} />` : emptyNotice}
    <${Totals} ...${props} />
    ${mayLackChosenSales(results, scope) && html`<${WholeWeeksOffer} ...${props} subject="These sales" />`}
    ${scope.showsDetails && html`<${ClosedDays} ...${props} />`}
    <${ExplainPanel} ...${props} />
    ${results.control && html`<${LiftPanel} ...${props} />`}
    <${SeriesPanel} ...${props} scope=${panelScope} />
    <${StockOutPanel} ...${props} />
    <div class=${`boards ${scope.comparisons.length > 1 || scope.options.bounds === 'shown' ? 'wide' : ''}`}>
      <${Leaderboard} ...${props} scope=${panelScope} hierarchy=${LOCATIONS} />
      <${Leaderboard} ...${props} scope=${panelScope} hierarchy=${PRODUCTS} />
    </div>
    <${HeatMapPanel} ...${props} />`;
}

/** @type {(text: string) => BatchReply} */
const parseBatch = (text) => unpackBatch(JSON.parse(text));

/**
 * Returns the result of computeStoreWeights, or null until it has loaded.
 * @type {(catalog: Catalog, isNeeded: boolean, isLive: boolean) => Map<string | null, number> | null}
 */
function useStoreWeights(catalog, isNeeded, isLive) {
  const queries = { weights: buildWeightQuery(catalog) };
  const [path, intervalMs] = [isNeeded ? BATCH_PATH : '', isLive ? WEIGHT_INTERVAL_MS : 0];
  const { data } = useResource(path, encodeBatch(queries, catalog), intervalMs, checkBatch, parseBatch);
  return useMemo(() => {
    if (!data) return null;
    const { results, batchStores } = decodeBatch(data, queries, catalog);
    return results.weights.error ? null : computeStoreWeights(results.weights, batchStores);
  }, [data]);
}

/**
 * Loads the batch of scope. While it loads or no server responds, answer is the previous one, together with the
 * scope that it answers.
 * @param {Scope} scope
 * @param {Catalog} catalog
 */
function useAnswer(scope, catalog) {
  const [problemStoreIDs, setProblemStoreIDs] = useState(/** @type {string[]} */ ([]));
  const queries = useMemo(() => buildQueries(scope, catalog, problemStoreIDs), [scope, problemStoreIDs]);
  const path = checkRange(scope) || scope.invalidParameters.length > 0 ? '' : BATCH_PATH;
  /** @type {ReturnType<typeof useResource<BatchReply>>} */
  const resource = useResource(
    path,
    encodeBatch(queries, catalog),
    scope.options.live === 'on' ? REFRESH_INTERVAL_MS : 0,
    checkBatch,
    parseBatch,
  );
  const reply = resource.data;
  const [needsWeights, setNeedsWeights] = useState(false);
  const weights = useStoreWeights(catalog, needsWeights, scope.options.live === 'on');
  const batch = useMemo(() => {
    if (!reply) return null;
    const decoded = decodeBatch(reply, queries, catalog);
    const isSelected = compileFilter(scope.filter, LOCATIONS);
    const stores = decoded.batchStores.filter((entry) => isSelected(entry.store) && isExpected(entry, scope));
    let usesWeights = false;
    /** @param {Store} store A figure keeps its sign until the weights have loaded. */
    function getWeight({ id }) {
      usesWeights = true;
      return weights ? (weights.get(id) ?? 1) : Number.POSITIVE_INFINITY;
    }
    if (!scope.showsDetails) flagMinorDoubts(decoded, scope, catalog, getWeight);
    return { ...decoded, stores, usesWeights };
  }, [reply, catalog, scope.showsDetails, weights]);
  useLayoutEffect(() => {
    if (batch?.usesWeights) setNeedsWeights(true);
    if (batch) setProblemStoreIDs(batch.stores.filter(hasProblem).map(({ store }) => store.id));
    // The aggregator may be on the minority side of a partition.
    if (reply?.coverage.unavailable.length && !checkBatch(reply)) rotateAggregators();
  }, [batch]);

  const answer = useRef(/** @type {(typeof batch & { scope: Scope }) | null} */ (null));
  if (batch) answer.current = { ...batch, scope };
  else if (resource.isRefused || !path) answer.current = null;
  return {
    resource,
    answer: answer.current,
    isLoading: Boolean(path) && !batch && !resource.error,
    isOutdated: Boolean(resource.error && answer.current && !batch),
  };
}

/**
 * @param {{ view: View, updateView: UpdateView, catalog: Catalog, reloadCatalog: () => void,
 *   listState: import('./lists.js').ListState }} props
 */
function Report({ view, updateView, catalog, reloadCatalog, listState }) {
  const scope = useMemo(() => resolveView(view, catalog), [view, catalog]);
  const props = { scope, catalog, updateView };
  useShortcuts(props);
  const { resource, answer, isLoading, isOutdated } = useAnswer(scope, catalog);
  const revision = resource.data?.chain_revision ?? 0;
  useLayoutEffect(() => {
    if (revision > catalog.chain_revision) reloadCatalog();
  }, [revision]);
  // An unchanged refresh renders no panel.
  const panels = useMemo(
    () => answer && html`<${CheckedPanels} ...${props} ...${answer} view=${view} />`,
    [answer?.results, answer?.scope, view],
  );
  const rangeError = checkRange(scope);
  const { invalidParameters, unknownParameters } = view;
  const invalidTexts = invalidParameters.map(([name, value]) => `${name}=${value}`);
  const invalidAlert = html`<${ParameterAlert} names=${invalidParameters.map(([name]) => name)}
    updateView=${updateView}>The address has an invalid value: ${invalidTexts.join(', ')}<//>`;
  const unknownAlert = html`<${ParameterAlert} names=${unknownParameters} updateView=${updateView}>
    The page ignores these unknown parameters of its address: ${unknownParameters.join(', ')}<//>`;
  const content = rangeError ? html`<${Alert}>${rangeError}<//>` : panels;
  return html`<${Toolbar} ...${props} isStale=${Boolean(resource.error)} />
    <${StickyBar}>
      <${FilterBar} ...${props}><${ListMenu} ...${props} listState=${listState} /><//>
      <${ResourceAlert} resource=${resource} /><${LostListsAlert} listState=${listState} />
    <//>
    <main tabindex="-1" aria-busy=${isLoading}>
      ${isOutdated && html`<${Alert}>Your last choice has not loaded. These are the figures from before it.<//>`}
      ${unknownParameters.length > 0 && unknownAlert}${invalidParameters.length > 0 ? invalidAlert : content}
    </main>
    <${HelpPopovers} catalog=${catalog} />`;
}

export function Dashboard() {
  const [view, updateView] = useView();
  const isLive = view.options.live === 'on' || view.options.page === 'stores';
  /** @type {ReturnType<typeof useResource<CatalogReply>>} */
  const resource = useResource('v1/catalog', undefined, isLive ? CATALOG_INTERVAL_MS : 0);
  const listState = useStoreLists(view, Boolean(resource.data), isLive ? CATALOG_INTERVAL_MS : 0);
  const catalog = useMemo(() => {
    // This precedes the first batch, which an effect of Report sends. Until there is a catalog, the aggregators of an
    // earlier sign-in are tried only after the page's own, since one of them may have left the chain.
    if (resource.data) setAggregators(resource.data.aggregators);
    else preferAggregators([PAGE_URL]);
    setCurrency(resource.data ?? {});
    return resource.data && indexCatalog(addListsAsGroups(resource.data, listState.lists));
  }, [resource.data, listState.lists.map(({ id }) => id).join()]);
  if (!catalog || listState.isNeeded) {
    return html`<header class="toolbar">
        <${Brand} /><div class="toolbar-end"><button class="plain" onClick=${signOut}>Sign out</button></div>
      </header>
      <${ResourceAlert} resource=${catalog ? listState : resource} showsDetail=${view.options.page === 'stores'} />`;
  }
  if (view.options.page === 'alerts') return html`<${AlertsPage} ...${{ catalog, view, updateView }} />`;
  if (view.options.page === 'stores') return html`<${StoresPage} ...${{ catalog, view, updateView }} />`;
  return html`<${Report} ...${{ view, updateView, catalog, listState }} reloadCatalog=${resource.reload} />`;
}
