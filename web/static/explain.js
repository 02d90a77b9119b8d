// Why sales changed: the factors, categories, regions and stores of POST /v1/explain, which loads only while open.

import { SLOW_REFRESH_INTERVAL_MS, useResource } from './api.js';
import { formatFilter, getName } from './catalog.js';
import { ResourceAlert } from './controls.js';
import { formatStoreNames } from './coverage.js';
import { formatRange } from './dates.js';
import { formatBounds, getSign } from './figures.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { formatExact, formatInteger, formatMoney, formatShare, lacksBounds, MEASURES } from './measures.js';

const ROW_LIMIT = 5;
const CHANGE_FIELD = { measure: MEASURES.sales, statistic: '_total_change' };

/** @type {Record<keyof ChangeParts, [string, string]>} The label and the description of each part. */
const PARTS = {
  baskets_cents: ['Baskets', 'in number'],
  penetration_cents: ['Penetration', 'share of baskets'],
  units_cents: ['Units', 'per basket'],
  price_cents: ['Price', 'per unit'],
  unsplit_cents: ['Not split', 'mostly folded sales'],
};

/** @type {[keyof ExplanationReply['coverage'], string][]} */
const COVERAGE_NOTES = [
  ['unavailable', 'Unavailable and left out'],
  ['behind', 'Compared only up to their last hour received'],
  ['unverified', 'Not yet checked against till totals'],
];

/** @typedef {{ id: string, header: Markup, cents: number, sign?: string, title?: string }} ChangeItem */

/** @param {number} cents */
const formatSigned = (cents) => (cents > 0 ? '+' : '') + formatExact(cents, MEASURES.sales);

/** @param {ChangeParts} parts Returns the names of the parts, descending by magnitude. */
const sortParts = (parts) =>
  /** @type {(keyof ChangeParts)[]} */ (Object.keys(PARTS)).sort((a, b) => Math.abs(parts[b]) - Math.abs(parts[a]));

/**
 * A change without any bound gets no sign, because the panel's note says so once.
 * @param {SalesChange} change
 */
function describeChange({ cents, low_cents: low, high_cents: high }) {
  const figure = { value: cents, low, high };
  const sign = lacksBounds(figure) ? '' : getSign(figure, CHANGE_FIELD);
  return { cents, sign, title: formatBounds(figure, CHANGE_FIELD, formatSigned) };
}

/** @param {{ id: string, label: string, items: ChangeItem[], restItems?: ChangeItem[] }} props */
function ChangeTable({ id, label, items, restItems = [] }) {
  const maxMagnitude = Math.max(1, ...items.map(({ cents }) => Math.abs(cents)));
  /** @param {ChangeItem} item */
  const renderItem = ({ id, header, cents, sign, title }) => html`<tr key=${id} data-id=${id}
    class=${cents < 0 ? 'loss' : 'gain'} style=${{ '--share': Math.abs(cents) / maxMagnitude }}>
    <th scope="row">${header}</th>
    <td class="number" title=${title}>${sign && html`<span class="sign">${sign}</span> `}${formatSigned(cents)}</td>
  </tr>`;
  return html`<table id=${`explain-${id}`} class="changes">
    <caption>${label}</caption>
    <tbody>${items.map(renderItem)}</tbody>
    <tbody class="muted">${restItems.map(renderItem)}</tbody>
  </table>`;
}

/** @param {ControlProps & { dimension: string, label: string, ranking: Ranking }} props */
function RankingTable({ dimension, label, ranking, catalog, updateView }) {
  const items = ranking.rows.map(({ id, change, parts }) => ({
    id,
    ...describeChange(change),
    header: html`<button title=${id} onClick=${() => updateView({ [dimension]: id })}>
      <span>${getName(catalog, dimension, id)}</span>
      ${parts && html`<span class="note">${PARTS[sortParts(parts)[0]][0].toLowerCase()}</span>`}
    </button>`,
  }));
  const { other_count: otherCount, other_cents: otherCents, unattributed_cents: unattributedCents } = ranking;
  const restItems = [
    ...(otherCount > 0 ? [{ id: ':other', header: `${formatInteger(otherCount)} more`, cents: otherCents }] : []),
    ...(unattributedCents ? [{ id: ':unattributed', header: 'Folded or not known', cents: unattributedCents }] : []),
  ];
  return html`<${ChangeTable} id=${dimension} ...${{ label, items, restItems }} />`;
}

/** @type {(reply: ExplanationReply, catalog: Catalog) => string[]} */
function listCaveats({ coverage, uncompared, change, sales_cents, current_cents }, catalog) {
  /** @type {(ids: string[], text: string) => string | false} */
  const describeStores = (ids, text) =>
    ids.length > 0 &&
    `${text}: ${formatStoreNames(ids.map((id) => ({ store: catalog.members.store.get(id) ?? { id } })))}.`;
  const comparedShare = (current_cents ?? 0) / sales_cents;
  return [
    comparedShare > 0 && comparedShare < 1 && `The comparison covers ${formatShare(comparedShare)} of sales.`,
    change?.low_cents === null && 'A day is open, missing or unverified, so these amounts can still change.',
    ...COVERAGE_NOTES.map(([name, text]) => describeStores(coverage[name], text)),
    describeStores(uncompared, 'Days left out of both periods'),
  ].filter((text) => typeof text === 'string');
}

/** @param {PanelProps} props */
function Explanation(props) {
  const { results, scope, catalog } = props;
  const [comparison] = scope.comparisons;
  const { from, to, filter } = results.totals.query;
  const body = JSON.stringify({ from, to, filter, compare_days: comparison.days, limit: ROW_LIMIT });
  /** @type {ReturnType<typeof useResource<ExplanationReply>>} */
  const resource = useResource('v1/explain', body, scope.options.live === 'on' ? SLOW_REFRESH_INTERVAL_MS : 0);
  const [reply, alert] = [resource.data, html`<${ResourceAlert} resource=${resource} id="explain-error" />`];
  if (!reply) return resource.error ? alert : html`<p class="note" aria-busy="true">Loading…</p>`;
  const subject = [formatFilter(catalog, scope.filter), `${formatRange(scope)} against ${formatRange(comparison)}.`];
  const note = html`<p id="explain-note" class="note">
    ${[subject.filter(Boolean).join(', '), ...listCaveats(reply, catalog)].join(' ')}<${HelpButton} topic="explain" />
  </p>`;
  const { change, parts } = reply;
  if (!change) {
    const hasSides = reply.current_cents !== null || reply.previous_cents !== null;
    const reason = hasSides ? 'One period is unknown, or too much of its sales is folded' : 'Nothing can be compared';
    return html`${alert}<p id="explain-summary">${reason}, so there is no change to explain.</p>${note}`;
  }
  const { sign, title } = describeChange(change);
  const amount = html`<strong title=${title}>${sign} ${change.cents > 0 && '+'}${formatMoney(change.cents)}</strong>`;
  const partItems = sortParts(parts)
    .filter((id) => id !== 'unsplit_cents' || parts[id] !== 0)
    .map((id) => ({ id, cents: parts[id], header: html`${PARTS[id][0]} <span class="note">${PARTS[id][1]}</span>` }));
  return html`${alert}
    <p id="explain-summary">
      The total change from ${comparison.label} is ${amount}. Each table adds up to it.
    </p>
    <div class="change-tables">
      <${ChangeTable} id="parts" label="By factor" items=${partItems} />
      <${RankingTable} ...${props} dimension="category" label="By category" ranking=${reply.categories} />
      <${RankingTable} ...${props} dimension="region" label="By region" ranking=${reply.regions} />
      <${RankingTable} ...${props} dimension="store" label="By store" ranking=${reply.stores} />
    </div>
    ${note}`;
}

/** @param {PanelProps} props */
export function ExplainPanel(props) {
  const { scope, view, updateView } = props;
  if (scope.comparisons.length === 0) return null;
  const isOpen = view.options.explain === 'open';
  return html`<section id="explain" class="card panel" aria-labelledby="explain-title">
    <h2 id="explain-title">
      <button aria-expanded=${isOpen} onClick=${() => updateView({ explain: isOpen ? '' : 'open' })}>
        Why did sales change?
      </button>
    </h2>
    ${isOpen && html`<${Explanation} ...${props} />`}
  </section>`;
}
