// The alerts page: the history of notifications, the rules, and the form for a new one.

import { useState } from 'preact/hooks';
import { explainFailure, isRefusal, sendRequest, useResource } from './api.js';
import { Alert, EmptyState, PageLink, ResourceAlert, StickyBar } from './controls.js';
import { downloadExport } from './export.js';
import { html } from './html.js';
import { formatInteger } from './measures.js';
import { KINDS, NewRuleForm, RULES_PATH } from './rules.js';
import { signOut } from './signin.js';
import { Brand } from './toolbar.js';
import { formatRangeName } from './view.js';

const REFRESH_INTERVAL_MS = 5000;
/** @type {Record<string, string>} The class of the badge for the state of a rule or a delivery. */
const BADGES = { active: 'current', sent: 'current', paused: 'gap', pending: 'gap', failed: 'unavailable' };
const timeFormat = new Intl.DateTimeFormat('en-GB', { dateStyle: 'medium', timeStyle: 'short' });

/** @typedef {import('./rules.js').Rule} Rule */
/** @typedef {{ email?: string, webhook?: string, state: string, error?: string }} Delivery */
/**
 * @typedef {DayRange & { id: string, rule_id: string, rule_name: string, kind: string, time: string, summary: string,
 *   findings?: { text: string }[], finding_count?: number, caveats?: string[], deliveries?: Delivery[] }} HistoryEntry
 */
/** @typedef {(request: Promise<unknown>) => void} ReportFailure */

/** @param {{ state?: string }} props */
const StateBadge = ({ state = '' }) => html`<span class=${`badge ${BADGES[state] ?? ''}`}>${state}</span>`;

/** @param {{ entry: HistoryEntry, rule?: Rule, reportFailure: ReportFailure }} props */
function HistoryItem({ entry, rule, reportFailure }) {
  const { from, to, findings = [], finding_count = 0, caveats = [], deliveries = [] } = entry;
  const query = /** @type {Query} */ (/** @type {unknown} */ ({ ...rule?.query, range: undefined, from, to }));
  const downloadWorkbook = () =>
    reportFailure(downloadExport({ ...query, allow_partial: true }, 'xlsx', entry.rule_name));
  /** @param {Delivery} delivery */
  const renderDelivery = ({ email, webhook, state, error }) =>
    html`<p class="note"><${StateBadge} state=${state} /> ${email ?? webhook}${error && `: ${error}`}</p>`;
  return html`<article>
    <h3>${entry.rule_name} <time class="note">${timeFormat.format(new Date(entry.time))}</time></h3>
    <p>${entry.summary}</p>
    <ul>
      ${findings.map(({ text }) => html`<li>${text}</li>`)}
      ${finding_count > findings.length && html`<li>and ${formatInteger(finding_count - findings.length)} more</li>`}
    </ul>
    ${caveats.map((text) => html`<p class="note">${text}</p>`)}
    ${deliveries.map(renderDelivery)}
    ${rule?.kind === 'report' && html`<button onClick=${downloadWorkbook}>Download with today's data</button>`}
  </article>`;
}

/** @param {{ rules: Rule[], reportFailure: ReportFailure }} props */
function History({ rules, reportFailure }) {
  const [cursor, setCursor] = useState('');
  /** @type {ReturnType<typeof useResource<{ notifications: HistoryEntry[], next_cursor?: string }>>} */
  const resource = useResource(
    `v1/alerts/notifications?${new URLSearchParams({ cursor })}`,
    undefined,
    REFRESH_INTERVAL_MS,
  );
  const { notifications, next_cursor } = resource.data ?? {};
  /** @param {HistoryEntry} entry */
  const renderEntry = (entry) => html`<${HistoryItem} key=${entry.id} entry=${entry} reportFailure=${reportFailure}
    rule=${rules.find(({ id }) => id === entry.rule_id)} />`;
  return html`<section id="history" class="card panel" tabindex="-1">
    <header><hgroup><h2>Notifications</h2><p class="note">Times are in your time zone.</p></hgroup></header>
    <${ResourceAlert} id="history-connection" resource=${resource} />
    ${notifications?.map(renderEntry)}
    ${notifications?.length === 0 && html`<${EmptyState}>Nothing has needed your attention.<//>`}
    <footer>
      ${cursor && html`<button onClick=${() => setCursor('')}>Newest</button>`}
      ${next_cursor && html`<button id="older" onClick=${() => setCursor(next_cursor)}>Older</button>`}
    </footer>
  </section>`;
}

/** @param {Rule} rule */
function describeRule({ kind, query = {}, condition, emails = [], webhooks = [] }) {
  const { attribute = {}, ...lists } = query.filter ?? {};
  const filters = Object.entries({ ...lists, ...attribute }).map(([name, ids]) => `${name} ${ids.join(', ')}`);
  const destinations = [...emails, ...webhooks].join(', ');
  return [
    condition ?? KINDS[kind],
    query.range && formatRangeName(query.range),
    query.group_by && `by ${query.group_by.join(' and ')}`,
    ...filters,
    destinations && `to ${destinations}`,
  ]
    .filter(Boolean)
    .join(' · ');
}

/** @param {{ rules: Rule[], showsOwners?: boolean, onDelete: (rule: Rule) => void }} props */
function Rules({ rules, showsOwners, onDelete }) {
  /** @param {Rule} rule */
  const renderRule = (rule) => html`<article key=${rule.id}>
    <h3>${rule.name} <${StateBadge} state=${rule.state} />${' '}
      ${showsOwners && html`<span class="note">${rule.owner}</span>`}</h3>
    <p class="note">${describeRule(rule)}</p>
    ${rule.problem && html`<p>${rule.problem}</p>`}
    <button onClick=${() => onDelete(rule)} aria-label="Delete ${rule.name}">Delete</button>
  </article>`;
  return html`<section id="rules" class="card panel" tabindex="-1">
    <header><h2>Rules</h2></header>
    ${rules.map(renderRule)}
    ${rules.length === 0 && html`<${EmptyState}>You have no rule yet.<//>`}
  </section>`;
}

/** @param {{ catalog: Catalog, view: View, updateView: UpdateView }} props */
export function AlertsPage({ catalog, view, updateView }) {
  /** @type {ReturnType<typeof useResource<import('./rules.js').RuleList>>} */
  const resource = useResource(RULES_PATH, undefined, 6 * REFRESH_INTERVAL_MS);
  const { data, reload } = resource;
  const [failure, setFailure] = useState('');
  /** @type {ReportFailure} */
  function reportFailure(request) {
    setFailure('');
    request.catch((error) => setFailure(isRefusal(error) ? error.message : explainFailure(error).error));
  }
  /** @param {Rule} rule */
  function deleteRule({ id, name }) {
    if (!confirm(`Delete ${name}? Its notifications stay listed.`)) return;
    reportFailure(sendRequest({ path: `${RULES_PATH}/delete`, body: JSON.stringify({ id }) }).then(reload));
  }
  const panels =
    data &&
    html`<${History} rules=${data.rules} reportFailure=${reportFailure} />
      <div>
        <${Rules} rules=${data.rules} showsOwners=${catalog.token_is_operator} onDelete=${deleteRule} />
        <section id="new-rule" class="card panel" tabindex="-1">
          <header><h2>New rule</h2></header>
          <${NewRuleForm} list=${data} filter=${view.filter} catalog=${catalog} onSaved=${reload} />
        </section>
      </div>`;
  return html`<header class="toolbar">
      <${Brand} />
      <div class="toolbar-end">
        <${PageLink} page="" updateView=${updateView}>Sales<//>
        <button class="plain" id="sign-out" onClick=${signOut}>Sign out</button>
      </div>
    </header>
    <${StickyBar}><${ResourceAlert} resource=${resource} />${failure && html`<${Alert}>${failure}<//>`}<//>
    <main id="alerts" aria-busy=${!data}>${panels}</main>`;
}
