// The store health page: each store's connection, software, certificate and gaps, as the aggregators see them.

import { useState } from 'preact/hooks';
import { isRefusal, sendRequest, useResource } from './api.js';
import { compileSearch, formatTokenScope, getName } from './catalog.js';
import { Alert, EmptyState, PageLink, ResourceAlert, SearchBox, Segments, StickyBar } from './controls.js';
import { formatDay, formatRange, overlapsRange } from './dates.js';
import { html } from './html.js';
import { formatCount, formatInteger } from './measures.js';
import { signOut } from './signin.js';
import { Brand } from './toolbar.js';

const REFRESH_INTERVAL_MS = 15_000;
const PAGE_SIZE = 100;
const DETAILS = ['Last contact', 'Released through', 'Version', 'Software', 'Certificate'];
const COLUMNS = ['Store', 'State and next step', ...DETAILS];
/** @type {Record<string, string>} The most severe comes first. */
const PROBLEMS = {
  unavailable: 'No server has it',
  restored: 'Restored from a backup',
  behind: 'Behind',
  never_connected: 'Never connected',
  disconnected: 'Disconnected',
  revoked: 'Revoked',
  gaps: 'Gaps',
  unfinished: 'Closed with unfinished days',
  certificate: 'Certificate',
  one_copy: 'One copy',
};
const REPLAY_STEP = "Replay these days from the tills' journal, and send their control totals.";
/** @type {Record<string, string>} The next step for a key of PROBLEMS, or for a gap's reason. */
const NEXT_STEPS = {
  unavailable: 'Start the aggregators that "storesum status" lists as down.',
  restored: 'Queries leave it out until its gateway reconnects. If that is gone, run "storesum cluster clear-gaps".',
  behind: "It is connected, and has not released an overdue hour. Check the gateway's clock, disk and log.",
  never_connected: 'Enrol and start its gateway, or give the store a later "opened" date in the chain file.',
  disconnected: `Check the gateway's power and network link. While it runs, it keeps recording. If it is dead, run
    "storesum cluster replace-gateway" and replay the tills' journal, or finish its days with "cluster clear-gaps".`,
  revoked: 'Enrol the replacement gateway.',
  unfinished: 'Connect its gateway, and leave it connected until its last day has closed.',
  certificate:
    'Correct the cause under Certificate, or run "storesum cluster renew --store" and install the new bundle.',
  one_copy: 'New sales are on only one machine of the store. Check its other machine, and each till with an outbox.',
  missing_lane: `Start the till or relay that the gateway's status lists as silent. If its disk is lost, import the
    tills' journal of these days with their control totals.`,
  no_transactions: `If the store was shut, add a closure to the chain file. Otherwise check the tills. ${REPLAY_STEP}`,
  control_total_mismatch: 'Send the missing transactions, or corrected control totals.',
  rejected_transactions: 'Correct the transactions that the gateway has rejected, and send them again.',
  restored_backup: 'Reconnect the gateway. It sends what the backup lacks.',
  outdated_calendar:
    'Some sales are on the day or hour of the earlier calendar. Accept that with "cluster clear-gaps".',
};
const timeFormat = new Intl.DateTimeFormat('en-GB', { dateStyle: 'medium', timeStyle: 'short' });

/** @typedef {DayRange & { store: string, reason: string }} StoreGap */
/**
 * @typedef {{ store: string, name?: string, region: string, problems: string[], connected: boolean, version: number,
 *   last_contact?: string, released_through?: string, software?: string, gaps: StoreGap[], unfinished?: DayRange,
 *   unverified?: DayRange[], has_earlier_unverified?: boolean,
 *   certificate?: { expiry: string, self_renewing: boolean, renewal_error?: string } }} StoreHealth
 */
/** @typedef {{ stores: StoreHealth[], unreachable_aggregators: string[] }} StoreList */

/** @param {string} [instant] */
const formatTime = (instant) => (instant ? timeFormat.format(new Date(instant)) : '–');

/** @param {StoreHealth} health */
function getSeverityRank({ problems }) {
  const rank = Object.keys(PROBLEMS).findIndex((name) => problems.includes(name));
  return rank < 0 ? Object.keys(PROBLEMS).length : rank;
}

/** @param {StoreGap} gap */
const describeGap = (gap) => `${formatRange(gap)}: ${gap.reason.replaceAll('_', ' ')}`;

/** @param {Pick<StoreHealth, 'certificate'>} props */
function Certificate({ certificate }) {
  if (!certificate) return '–';
  return html`Until ${formatDay(certificate.expiry.slice(0, 10))}
    <p class="note">${certificate.renewal_error ?? (certificate.self_renewing ? '' : 'Needs manual renewal')}</p>`;
}

/** @typedef {{ health: StoreHealth, catalog: Catalog, onClear: (gap: StoreGap) => void }} RowProps */

/**
 * The operator's last resort for days. The API clears them through the gateway, so an offline store needs the command.
 * @param {RowProps & { days: DayRange, gap?: StoreGap }} props
 */
function ClearingStep({ health: { store, connected }, catalog, onClear, days, gap }) {
  if (!catalog.token_is_operator) return null;
  if (!connected) {
    return html`<p class="note">If its gateway is gone for good, accept the days as they are:${' '}
      <code>storesum cluster clear-gaps ${store} --from ${days.from} --to ${days.to}</code></p>`;
  }
  if (!gap) return null;
  return html`<p class="note">If that is impossible, accept the days as they are:${' '}
    <button onClick=${() => onClear(gap)}>Clear</button></p>`;
}

/** @param {{ health: StoreHealth }} props */
function UnverifiedDays({ health: { unverified, has_earlier_unverified } }) {
  if (!unverified) return null;
  return html`<div class="problem">
    <span class="badge">Unverified</span> ${unverified.map(formatRange).join(', ')}
    ${has_earlier_unverified && ', and earlier days'}
    <p class="note">
      Send the tills' control totals of these days, after a replay if data was lost. The gateway's status lists those
      that need another step as unverifiable.
    </p>
  </div>`;
}

/** @param {RowProps} props */
function StoreState(props) {
  const { problems, gaps, connected, unfinished } = props.health;
  if (problems.length === 0) {
    return html`<span class=${`badge ${connected ? 'current' : ''}`}>${connected ? 'Connected' : 'Not trading'}</span>`;
  }
  /** @param {string} name */
  const renderProblem = (name) => html`<div class="problem">
    <span class="badge gap">${PROBLEMS[name] ?? name}</span>
    <p class="note">${NEXT_STEPS[name]}</p>
    ${name === 'unfinished' && html`<${ClearingStep} ...${props} days=${unfinished} />`}
  </div>`;
  /** @param {StoreGap} gap */
  const renderGap = (gap) => html`<div class="problem">
    <span class="badge gap">Gap</span> ${describeGap(gap)}
    <p class="note">${NEXT_STEPS[gap.reason] ?? REPLAY_STEP}</p>
    <${ClearingStep} ...${props} days=${gap} gap=${gap} />
  </div>`;
  return [problems.filter((name) => name !== 'gaps').map(renderProblem), gaps.map(renderGap)];
}

/** @param {RowProps} props */
function StoreRow(props) {
  const { health, catalog } = props;
  const details = [
    formatTime(health.last_contact),
    formatTime(health.released_through),
    health.version,
    health.software ?? '–',
    html`<${Certificate} certificate=${health.certificate} />`,
  ];
  return html`<tr data-store=${health.store}>
    <th scope="row">${health.store} <span class="muted">${health.name}</span>
      <p class="note">${getName(catalog, 'region', health.region)}</p></th>
    <td><${StoreState} ...${props} /><${UnverifiedDays} ...${props} /></td>
    ${details.map((detail, index) => html`<td data-label=${DETAILS[index]}>${detail}</td>`)}
  </tr>`;
}

/** @param {PageProps & { stores: StoreHealth[], onClear: (gap: StoreGap) => void }} props */
function StoreTable({ stores, catalog, view, updateView, onClear }) {
  const { health_problem: problem, health_search: search } = view.options;
  /** @param {string} health_problem */
  const setProblem = (health_problem) => updateView({ health_problem });
  /** @param {string} health_search */
  const setSearch = (health_search) => updateView({ health_search }, 'health_search');
  const [rowLimit, setRowLimit] = useState(PAGE_SIZE);
  /** @param {string} name */
  const selectStores = (name) => stores.filter(({ problems }) => !name || problems.includes(name));
  const choices = Object.entries({ '': 'All', ...PROBLEMS })
    .filter(([name]) => name === problem || selectStores(name).length > 0)
    .map(([name, text]) => [name, `${text} (${formatInteger(selectStores(name).length)})`]);
  const matchesNames = compileSearch(search);
  const rows = selectStores(problem).filter(({ store, name, region, software }) =>
    matchesNames(store, name, region, getName(catalog, 'region', region), software),
  );
  rows.sort((a, b) => getSeverityRank(a) - getSeverityRank(b));
  const scopeText = formatTokenScope(catalog);
  const connectedCount = stores.filter(({ connected }) => connected).length;
  /** @param {StoreHealth} health */
  const renderRow = (health) => html`<${StoreRow} key=${health.store} ...${{ health, catalog, onClear }} />`;
  return html`<section id="store-health" class="card panel" tabindex="-1">
    <header>
      <hgroup>
        <h2>Store health${scopeText && `: ${scopeText}`}</h2>
        <p class="note">${formatInteger(connectedCount)} of ${formatCount(stores.length, 'store')} connected.
          Times are in your time zone.${!catalog.token_is_operator && ' The next steps are for your operator.'}</p>
      </hgroup>
      <${Segments} label="Problem" options=${Object.fromEntries(choices)} value=${problem} onChange=${setProblem} />
      <${SearchBox} name="search" label="Store, region or software" value=${search} onSearch=${setSearch} />
    </header>
    <div class="scroll">
      <table class="ruled stacked">
        <thead><tr>${COLUMNS.map((text) => html`<th scope="col">${text}</th>`)}</tr></thead>
        <tbody>${rows.slice(0, rowLimit).map(renderRow)}</tbody>
      </table>
    </div>
    ${rows.length === 0 && html`<${EmptyState}>No store matches.<//>`}
    ${rows.length > rowLimit && html`<button onClick=${() => setRowLimit(Infinity)}>Show all</button>`}
  </section>`;
}

/** @typedef {{ gap: StoreGap, error?: Error }} Clearing The last request to clear a gap, once it has ended. */

/**
 * A request that timed out can still take effect, so only a refusal or the store's gaps decide the outcome.
 * @param {Clearing & { stores: StoreHealth[] }} props
 */
function ClearingOutcome({ gap, error, stores }) {
  const health = stores.find(({ store }) => store === gap.store);
  const isListed = health?.gaps.some((other) => overlapsRange(other, gap)) ?? true;
  if (error && isRefusal(error)) return html`<${Alert}>The gap was not cleared: ${error.message}<//>`;
  if (error && isListed) {
    return html`<${Alert}>The clearing is not confirmed yet, and may still take effect: ${error.message}<//>`;
  }
  return html`<div class="alert success" role="status">
    Store ${gap.store} has no gap for ${formatRange(gap)} any more. Sales can list those days as still open until the
    store's next hourly release.
  </div>`;
}

/** @typedef {{ catalog: Catalog, view: View, updateView: UpdateView }} PageProps */

/** @param {PageProps} props */
export function StoresPage({ catalog, view, updateView }) {
  /** @type {ReturnType<typeof useResource<StoreList>>} */
  const resource = useResource('v1/stores', undefined, REFRESH_INTERVAL_MS);
  const { data, reload } = resource;
  const [clearing, setClearing] = useState(/** @type {Clearing | null} */ (null));
  /** @param {StoreGap} gap */
  function clearGap(gap) {
    const { store, from, to } = gap;
    const question = `Declare ${formatRange({ from, to })} complete for store ${store}?`;
    if (!confirm(`${question} Missing sales stay missing, and its rejected transactions are discarded.`)) return;
    setClearing(null);
    const reply = sendRequest({ path: 'v1/admin/gaps/clear', body: JSON.stringify({ store, from, to }) });
    reply
      .then(
        () => setClearing({ gap }),
        (error) => setClearing({ gap, error }),
      )
      .then(reload);
  }
  const silentIDs = data?.unreachable_aggregators.join(', ');
  const silenceNotice =
    silentIDs && `${silentIDs} did not report. A store that is connected there appears disconnected.`;
  return html`<header class="toolbar">
      <${Brand} />
      <div class="toolbar-end">
        <${PageLink} page="" updateView=${updateView}>Sales<//>
        <button class="plain" id="sign-out" onClick=${signOut}>Sign out</button>
      </div>
    </header>
    <${StickyBar}>
      <${ResourceAlert} resource=${resource} showsDetail />
      ${clearing && html`<${ClearingOutcome} ...${clearing} stores=${data?.stores ?? []} />`}
      ${silenceNotice && html`<${Alert}>${silenceNotice}<//>`}
    <//>
    <main aria-busy=${!data}>
      ${data && html`<${StoreTable} stores=${data.stores} ...${{ catalog, view, updateView }} onClear=${clearGap} />`}
    </main>`;
}
