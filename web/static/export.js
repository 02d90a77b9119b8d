// The export menu: downloads, and a link from which a spreadsheet refreshes the same table.

import { useState } from 'preact/hooks';
import { explainFailure, isRefusal, sendRequest } from './api.js';
import { html } from './html.js';
import { ReportSchedule } from './rules.js';
import { formatRangeName, parseView, resolveRangeName } from './view.js';

const FORMATS = { xlsx: 'Excel', csv: 'CSV', parquet: 'Parquet' };
const MAX_SILENCE_MS = 30_000;
const OBJECT_URL_LIFETIME_MS = 60_000;

/**
 * Saves the result of query. The file's name has title, and then the range and status from the server's name.
 * @type {(query: Query, format: string, title: string) => Promise<void>}
 */
export async function downloadExport({ control, ...query }, format, title) {
  const { response, content } = await sendRequest({
    path: `v1/export?${new URLSearchParams({ format, ...(control && { control }) })}`,
    body: JSON.stringify(query),
    maxSilenceMs: MAX_SILENCE_MS,
  });
  const suffix = response.headers.get('Content-Disposition')?.match(/(?:_[^_"]+){3}(?="$)/)?.[0];
  const link = document.createElement('a');
  link.download = `storesum_${title.toLowerCase().replace(/[^\p{L}\p{N}]+/gu, '-')}${suffix}`;
  link.href = URL.createObjectURL(content);
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), OBJECT_URL_LIFETIME_MS);
}

/**
 * Returns a value or a list as one CSV record.
 * @param {unknown} values
 */
const encodeList = (values) =>
  [values]
    .flat()
    .map(String)
    .map((text) => (/[",]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text))
    .join();

/**
 * Returns the URL of query for GET /v1/export. rangeName, unless it is empty, replaces the dates.
 * @type {(query: Query, rangeName: string) => string}
 */
function buildLink({ filter, from, to, ...fields }, rangeName) {
  const { attribute, ...lists } = filter;
  // Nobody watches a scheduled refresh, so it should fail rather than omit stores.
  const values = { ...(rangeName ? { range: rangeName } : { from, to }), ...lists, ...fields, allow_partial: false };
  const parameters = new URLSearchParams({ format: 'csv' });
  for (const [name, value] of Object.entries(values)) {
    if (value) parameters.append(name, encodeList(value));
  }
  for (const [name, ids] of Object.entries(attribute ?? {})) {
    parameters.append('attribute', `${name}=${encodeList(ids)}`);
  }
  return new URL(`v1/export?${parameters}`.replaceAll('%2C', ','), location.href).href;
}

/**
 * Returns the view's named range if query has its dates, or an empty string.
 * @type {(query: Query, catalog: Catalog) => string}
 */
function findRangeName(query, catalog) {
  const { range } = parseView(location.search).options;
  const days = resolveRangeName(range, catalog);
  return days?.from === query.from && days.to === query.to ? range : '';
}

/** @param {{ query: Query, rangeName: string }} props */
function RefreshLink({ query, rangeName }) {
  const rangeText = rangeName ? formatRangeName(rangeName) : 'these dates';
  /** @param {ElementEvent<HTMLTextAreaElement>} event */
  const selectText = (event) => event.currentTarget.select();
  return html`<details>
    <summary>Refreshable link</summary>
    <textarea readonly rows="4" aria-label="Link" value=${buildLink(query, rangeName)} onFocus=${selectText} />
    <p class="note">
      It always shows ${rangeText.toLowerCase()}. In Excel, choose Data, From Web and Basic, with any user name and a
      token from your operator as the password.
    </p>
  </details>`;
}

/**
 * keepsDates is for a query whose filter holds only on its own dates.
 * @param {{ title: string, query: Query, catalog: Catalog, keepsDates?: boolean, onSaved: () => void }} props
 */
export function ExportFormats({ title, query, catalog, keepsDates, onSaved }) {
  const [message, setMessage] = useState('');
  const wholeQuery = { ...query, limit: undefined, offset: undefined, stores_of: undefined };
  /** @param {string} format */
  function startExport(format) {
    setMessage('Preparing the file…');
    downloadExport(wholeQuery, format, title).then(onSaved, (error) =>
      setMessage(isRefusal(error) ? error.message : explainFailure(error).error),
    );
  }
  const buttons = Object.entries(FORMATS).map(
    ([format, text]) => html`<button data-format=${format} onClick=${() => startExport(format)}>${text}</button>`,
  );
  const rangeName = keepsDates ? '' : findRangeName(query, catalog);
  return html`${buttons}<${RefreshLink} query=${wholeQuery} rangeName=${rangeName} />
    ${!keepsDates && !query.control && html`<${ReportSchedule} query=${wholeQuery} ...${{ title, rangeName }} />`}
    <p class="note" role="status">${message}</p>`;
}
