// The forms that save an alert or a scheduled report.

import { useRef, useState } from 'preact/hooks';
import { explainFailure, isRefusal, sendRequest, useResource } from './api.js';
import { formatDimension, formatFilter } from './catalog.js';
import { html } from './html.js';
import { MEASURES } from './measures.js';
import { buildQueryFilter } from './queries.js';
import { formatRangeName, NAMED_RANGES, WEEK_RANGES } from './view.js';

export const RULES_PATH = 'v1/alerts/rules';
/** @type {Record<string, string>} */
export const KINDS = {
  threshold: 'A figure passes a limit',
  dark: 'A store or region goes dark',
  deviation: 'Baskets fall unusually',
  report: 'A scheduled report',
};
const RANGES = Object.fromEntries(
  [...Object.keys(NAMED_RANGES), ...WEEK_RANGES].map((name) => [name, formatRangeName(name)]),
);
const TESTS = { fall: 'falls by over (%)', rise: 'rises by over (%)', below: 'is below', above: 'is above' };
const COMPARISONS = { 7: 'A week earlier', 364: 'A year earlier' };
const PERCENT_DECIMALS = 2;

/**
 * @typedef {{ id: string, name: string, kind: string, query?: Record<string, any>, column?: string, above?: number,
 *   below?: number, emails?: string[], webhooks?: string[], owner?: string, state?: string, condition?: string,
 *   problem?: string }} Rule
 */
/** @typedef {{ rules: Rule[], allowed_emails: string[], allowed_webhooks: string[] }} RuleList */

/** @param {{ name: string, label: string, options: Record<string, string>, initial?: string }} props */
function Choice({ name, label, options, initial }) {
  const [value, setValue] = useState(initial ?? Object.keys(options)[0]);
  /** @param {ElementEvent<HTMLSelectElement>} event */
  const handleChange = (event) => setValue(event.currentTarget.value);
  return html`<label>${label}<select name=${name} value=${value} onChange=${handleChange}>
    ${Object.entries(options).map(([option, text]) => html`<option key=${option} value=${option}>${text}</option>`)}
  </select></label>`;
}

/** @param {{ list: RuleList }} props */
function Destinations({ list: { allowed_emails, allowed_webhooks } }) {
  if (allowed_emails.length + allowed_webhooks.length === 0) {
    return html`<p class="note">Your operator has allowed no destination, so only the Alerts page will show it.</p>`;
  }
  const emailField = html`<label>Email to (${allowed_emails.join(', ')})
    <input name="emails" type="email" multiple placeholder="Addresses, separated by commas" /></label>`;
  /** @param {string} id */
  const renderWebhook = (id) => html`<label key=${id} class="inline">
    <input name="webhooks" type="checkbox" value=${id} />Webhook ${id}</label>`;
  return [allowed_emails.length > 0 && emailField, allowed_webhooks.map(renderWebhook)];
}

/**
 * buildRule returns the rule's kind and query from the form's values.
 * @param {{ list: RuleList, name?: string, buildRule: (values: Record<string, string>) => Partial<Rule>,
 *   onSaved?: () => void, children: Markup }} props
 */
function RuleForm({ list, name, buildRule, onSaved, children }) {
  const [message, setMessage] = useState('');
  // A repeat of the same rule keeps its id, so neither a double click nor a retry saves it twice.
  const lastRequest = useRef({ text: '', id: '' });
  /** @param {ElementEvent<HTMLFormElement>} event */
  function saveRule(event) {
    event.preventDefault();
    const data = new FormData(event.currentTarget);
    const values = /** @type {Record<string, string>} */ (Object.fromEntries(data));
    const emails = values.emails ? values.emails.split(',') : [];
    const rule = { name: values.rule_name, emails, webhooks: data.getAll('webhooks'), ...buildRule(values) };
    const text = JSON.stringify(rule);
    if (text !== lastRequest.current.text) lastRequest.current = { text, id: crypto.randomUUID() };
    setMessage('Saving…');
    sendRequest({ path: RULES_PATH, body: JSON.stringify({ ...rule, id: lastRequest.current.id }) }).then(
      () => {
        setMessage(`Saved ${rule.name}.`);
        onSaved?.();
      },
      (error) => {
        if (error.cause === 409) lastRequest.current.text = ''; // That rule has been deleted.
        setMessage(`Not saved: ${isRefusal(error) ? error.message : explainFailure(error).error}`);
      },
    );
  }
  return html`<form class="rule-form" onSubmit=${saveRule}>
    <label>Name<input name="rule_name" required maxlength="200" defaultValue=${name} /></label>
    ${children}
    <${Destinations} list=${list} />
    <button class="primary">Save</button>
    <p class="note" role="status">${message}</p>
  </form>`;
}

/** @type {(values: Record<string, string>, catalog: Catalog) => Partial<Rule>} */
function buildCondition({ measure, test, limit }, catalog) {
  const { column, unit } = MEASURES[measure];
  const isChange = test === 'fall' || test === 'rise';
  const decimals = isChange
    ? PERCENT_DECIMALS
    : { money: catalog.currency_decimals, rate: PERCENT_DECIMALS }[String(unit)];
  const value = Math.round(Number(limit) * 10 ** (decimals ?? 0));
  if (!isChange) return { column, [test]: value };
  return { column: `${column}_change_bp`, ...(test === 'fall' ? { below: -Math.abs(value) } : { above: value }) };
}

/** @type {(kind: string, values: Record<string, string>, filter: Filter, catalog: Catalog) => Partial<Rule>} */
function buildViewRule(kind, values, filter, catalog) {
  const { department, category, ...storeFilter } = filter;
  const isCompared = kind === 'report' || values.test === 'fall' || values.test === 'rise';
  const query = {
    filter: buildQueryFilter(kind === 'dark' ? storeFilter : filter),
    range: values.rule_range,
    group_by: values.group_by ? [values.group_by] : undefined,
    compare_days: isCompared ? Number(values.compare_days) : undefined,
    // By sale date, a recent range has no change of returns.
    refund_basis: isCompared ? 'return_date' : undefined,
  };
  return { kind, query, ...(kind === 'threshold' && buildCondition(values, catalog)) };
}

/** @param {{ kind: string, catalog: Catalog }} props */
function KindFields({ kind, catalog }) {
  if (kind === 'deviation') {
    return html`<p class="note">It tests yesterday's stores and categories against their last four weeks.</p>`;
  }
  const dimensions = ['store', 'region', 'department', 'category', ...catalog.attributeDimensions];
  const levels = Object.fromEntries(dimensions.map((dimension) => [dimension, `Each ${formatDimension(dimension)}`]));
  if (kind === 'dark') {
    return html`<${Choice} name="group_by" label="For" options=${{ store: levels.store, region: levels.region }} />`;
  }
  const measures = Object.fromEntries(Object.entries(MEASURES).map(([name, { label }]) => [name, label]));
  const condition = html`<${Choice} name="measure" label="When" options=${measures} />
    <${Choice} name="test" label="Test" options=${TESTS} />
    <label>Limit<input name="limit" type="number" step="any" required defaultValue="20" /></label>`;
  return html`<${Choice} name="rule_range" label="Range" options=${RANGES}
      initial=${kind === 'report' ? 'last_week' : 'yesterday'} />
    <${Choice} name="group_by" label="For" options=${{ ...levels, '': 'The total' }} />
    ${kind === 'threshold' && condition}
    <${Choice} name="compare_days" label="Changes against" options=${COMPARISONS} />`;
}

/**
 * The form for a rule of any kind, under the view's filter.
 * @param {{ list: RuleList, filter: Filter, catalog: Catalog, onSaved: () => void }} props
 */
export function NewRuleForm({ list, filter, catalog, onSaved }) {
  const [kind, setKind] = useState('threshold');
  /** @param {ElementEvent<HTMLSelectElement>} event */
  const handleChange = (event) => setKind(event.currentTarget.value);
  /** @param {Record<string, string>} values */
  const buildRule = (values) => buildViewRule(kind, values, filter, catalog);
  return html`<${RuleForm} ...${{ list, buildRule, onSaved }}>
    <label>Kind<select name="kind" value=${kind} onChange=${handleChange}>
      ${Object.entries(KINDS).map(([option, text]) => html`<option key=${option} value=${option}>${text}</option>`)}
    </select></label>
    <${KindFields} key=${kind} kind=${kind} catalog=${catalog} />
    <p class="note">It covers ${formatFilter(catalog, filter) || 'all stores'}.${' '}
      To narrow that, filter the Sales page first.</p>
  <//>`;
}

/** @param {{ title: string, query: Query, rangeName: string }} props */
function ReportForm({ title, query: { from, to, ...query }, rangeName }) {
  /** @type {ReturnType<typeof useResource<RuleList>>} */
  const { data, error } = useResource(RULES_PATH, undefined, 0);
  if (!data) return html`<p class="note">${error ?? 'Loading…'}</p>`;
  /** @param {Record<string, string>} values */
  const buildRule = (values) => ({ kind: 'report', query: { ...query, range: values.rule_range } });
  const options = { ...RANGES, ...(rangeName && { [rangeName]: formatRangeName(rangeName) }) };
  return html`<${RuleForm} list=${data} name=${title} buildRule=${buildRule}>
    <${Choice} name="rule_range" label="Each time, for" options=${options} initial=${rangeName || 'last_week'} />
  <//>`;
}

/**
 * The part of the export menu that saves a panel's table as a report.
 * @param {{ title: string, query: Query, rangeName: string }} props
 */
export function ReportSchedule(props) {
  const [isOpen, setIsOpen] = useState(false);
  /** @param {ElementEvent<HTMLDetailsElement>} event */
  const handleToggle = (event) => setIsOpen(event.currentTarget.open);
  return html`<details class="schedule" onToggle=${handleToggle}>
    <summary>Send on a schedule</summary>
    ${isOpen && html`<${ReportForm} ...${props} />`}
  </details>`;
}
