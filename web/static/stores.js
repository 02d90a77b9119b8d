// The store health page: each store's connection, software, certificate and gaps, as the aggregators see them.

import { useState } from 'preact/hooks';
import { sendRequest, setToken, useResource } from './api.js';
import { formatTokenRegions, getName } from './catalog.js';
import { Alert, EmptyState, PageLink, ResourceAlert, SearchBox, Segments } from './controls.js';
import { formatDay, formatRange } from './dates.js';
import { html } from './html.js';
import { formatCount, formatInteger } from './measures.js';
import { Brand } from './toolbar.js';

const REFRESH_INTERVAL_MS = 15_000;
const PAGE_SIZE = 100;
const COLUMNS = ['Store', 'State', 'Last contact', 'Released through', 'Version', 'Software', 'Certificate', 'Gaps'];
/** @type {Record<string, string>} The most severe comes first. */
const PROBLEMS = {
  unavailable: 'No server has it',
  behind: 'Behind',
  never_connected: 'Never connected',
  disconnected: 'Disconnected',
  revoked: 'Revoked',
  gaps: 'Gaps',
  unfinished: 'Closed with unfinished days',
  certificate: 'Certificate',
};
const timeFormat = new Intl.DateTimeFormat('en-GB', { dateStyle: 'medium', timeStyle: 'short' });

/** @typedef {DayRange & { store: string, reason: string }} StoreGap */
/**
 * @typedef {{ store: string, name?: string, region: string, problems: string[], connected: boolean, version: number,
 *   last_contact?: string, released_through?: string, software?: string, gaps: StoreGap[],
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

/** @param {{ health: StoreHealth, onClear: (gap: StoreGap) => void }} props */
function StoreRow({ health, onClear }) {
  const badges = health.problems.map((name) => html`<span class="badge gap">${PROBLEMS[name] ?? name}</span> `);
  const healthyBadge = health.connected
    ? html`<span class="badge current">Connected</span>`
    : html`<span class="badge">Not trading</span>`;
  /** @param {StoreGap} gap */
  const renderGap = (gap) => html`<p>${describeGap(gap)} <button onClick=${() => onClear(gap)}>Clear</button></p>`;
  return html`<tr data-store=${health.store}>
    <th scope="row">${health.store} <span class="muted">${health.name}</span></th>
    <td>${badges.length > 0 ? badges : healthyBadge}</td>
    <td>${formatTime(health.last_contact)}</td>
    <td>${formatTime(health.released_through)}</td>
    <td>${health.version}</td>
    <td>${health.software ?? '–'}</td>
    <td><${Certificate} certificate=${health.certificate} /></td>
    <td>${health.gaps.map(renderGap)}</td>
  </tr>`;
}

/** @param {{ stores: StoreHealth[], catalog: Catalog, onClear: (gap: StoreGap) => void }} props */
function StoreTable({ stores, catalog, onClear }) {
  const [problem, setProblem] = useState('');
  const [search, setSearch] = useState('');
  const [rowLimit, setRowLimit] = useState(PAGE_SIZE);
  /** @param {string} name */
  const selectStores = (name) => stores.filter(({ problems }) => !name || problems.includes(name));
  const choices = Object.entries({ '': 'All', ...PROBLEMS })
    .filter(([name]) => name === problem || selectStores(name).length > 0)
    .map(([name, text]) => [name, `${text} (${formatInteger(selectStores(name).length)})`]);
  /** @param {StoreHealth} health */
  const matchesSearch = ({ store, name, region, software }) =>
    [store, name, region, getName(catalog, 'region', region), software]
      .join(' ')
      .toLowerCase()
      .includes(search.trim().toLowerCase());
  const rows = selectStores(problem).filter(matchesSearch);
  rows.sort((a, b) => getSeverityRank(a) - getSeverityRank(b));
  const regionText = formatTokenRegions(catalog);
  const connectedCount = stores.filter(({ connected }) => connected).length;
  /** @param {StoreHealth} health */
  const renderRow = (health) => html`<${StoreRow} key=${health.store} health=${health} onClear=${onClear} />`;
  return html`<section id="store-health" class="card panel">
    <header>
      <hgroup>
        <h2>Store health${regionText && `: ${regionText}`}</h2>
        <p class="note">${formatInteger(connectedCount)} of ${formatCount(stores.length, 'store')} connected.
          Times are in your time zone.</p>
      </hgroup>
      <${Segments} label="Problem" options=${Object.fromEntries(choices)} value=${problem} onChange=${setProblem} />
      <${SearchBox} name="search" label="Store, region or software" value=${search} onSearch=${setSearch} />
    </header>
    <div class="scroll">
      <table class="ruled">
        <thead><tr>${COLUMNS.map((text) => html`<th scope="col">${text}</th>`)}</tr></thead>
        <tbody>${rows.slice(0, rowLimit).map(renderRow)}</tbody>
      </table>
    </div>
    ${rows.length === 0 && html`<${EmptyState}>No store matches.<//>`}
    ${rows.length > rowLimit && html`<button onClick=${() => setRowLimit(Infinity)}>Show all</button>`}
  </section>`;
}

/** @param {{ catalog: Catalog, updateView: UpdateView }} props */
export function StoresPage({ catalog, updateView }) {
  /** @type {ReturnType<typeof useResource<StoreList>>} */
  const resource = useResource('v1/stores', undefined, REFRESH_INTERVAL_MS);
  const { data, reload } = resource;
  const [clearingError, setClearingError] = useState('');
  /** @param {StoreGap} gap */
  function clearGap({ store, from, to }) {
    const question = `Declare ${formatRange({ from, to })} complete for store ${store}?`;
    if (!confirm(`${question} The store discards its rejected transactions of those days.`)) return;
    setClearingError('');
    const reply = sendRequest({ path: 'v1/admin/gaps/clear', body: JSON.stringify({ store, from, to }) });
    reply.then(reload, ({ message }) => setClearingError(`The gap was not cleared: ${message}`));
  }
  const silentIDs = data?.unreachable_aggregators.join(', ');
  const silenceNotice =
    silentIDs && `${silentIDs} did not report. A store that is connected there appears disconnected.`;
  const notices = [clearingError, silenceNotice].filter(Boolean);
  return html`<header class="toolbar">
      <${Brand} />
      <div class="toolbar-end">
        <${PageLink} page="" updateView=${updateView}>Sales<//>
        <button class="plain" onClick=${() => setToken('')}>Sign out</button>
      </div>
    </header>
    <div class="sticky">
      <${ResourceAlert} resource=${resource} />${notices.map((text) => html`<${Alert}>${text}<//>`)}
    </div>
    <main aria-busy=${!data}>
      ${data && html`<${StoreTable} stores=${data.stores} catalog=${catalog} onClear=${clearGap} />`}
    </main>`;
}
