// Requests to the aggregators: the token and conditional refresh.

import { useLayoutEffect, useState } from 'preact/hooks';
import { PAGE_URL, raceAggregators, rotateAggregators } from './failover.js';
import { formatKnownVersions } from './packed.js';

const TOKEN_KEY = 'storesum.token';
const DEFAULT_MAX_SILENCE_MS = 10_000;
const STALL_NOTICE_DELAY_MS = 3500;
const REQUEST_TIMEOUT_MS = 70_000;
const RETRY_INTERVAL_MS = 5000;
/** The interval for figures that change at most hourly, and that are not a part of the view's batch. */
export const SLOW_REFRESH_INTERVAL_MS = 300_000;
const REFUSAL_STATUSES = [400, 403, 404];
export const SESSION_EVENT = 'storesum-session';

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? '';

/**
 * Stores the token for this tab, or removes it if it is empty. reason is shown on the sign-in form.
 * @type {(token: string, reason?: string, serverText?: string) => void}
 */
export function setToken(token, reason = '', serverText = '') {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
  dispatchEvent(new CustomEvent(SESSION_EVENT, { detail: { reason, serverText } }));
}

/** Moves a #token=... fragment out of the URL, so that a copied link does not contain it. */
export function consumeTokenFragment() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token === null) return;
  history.replaceState(null, '', location.pathname + location.search);
  setToken(token.trim());
}

/**
 * maxSilenceMs is how long an aggregator that answers probes has before another one is tried too.
 * @typedef {{ path: string, body?: string, entityTag?: string, maxSilenceMs?: number }} RequestOptions
 */
/** @typedef {import('./failover.js').Reply} Reply */

/**
 * Returns a function that sends a GET, or a POST if body is set, and reads the whole reply, or null if none arrives.
 * @type {(options: RequestOptions) => import('./failover.js').FetchReply}
 */
function prepareRequest({ path, body, entityTag }) {
  // Encoding leaves a real token unchanged, and keeps pasted non-ASCII text from making fetch throw.
  const headers = new Headers({ Authorization: `Bearer ${encodeURI(getToken())}`, 'Content-Type': 'application/json' });
  if (entityTag) headers.set('If-None-Match', entityTag);
  if (path.endsWith('format=packed')) headers.set('Storesum-Known-Versions', formatKnownVersions());
  return async (baseURL, signal, onProgress) => {
    const progressStream = new TransformStream({
      transform(chunk, controller) {
        onProgress();
        controller.enqueue(chunk);
      },
    });
    try {
      const response = await fetch(baseURL + path, { method: body ? 'POST' : 'GET', headers, body, signal });
      onProgress();
      return { response, content: await new Response(response.body?.pipeThrough(progressStream)).blob() };
    } catch {
      return null;
    }
  };
}

/**
 * Returns a reply with status 200 or 304, or throws an Error whose message is fit for display. Its cause is the HTTP
 * status, if a reply arrived.
 * @type {(options: RequestOptions, signal?: AbortSignal) => Promise<Reply>}
 */
export async function sendRequest(options, signal = new AbortController().signal) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MS);
  const [fetchReply, requestSignal] = [prepareRequest(options), AbortSignal.any([signal, controller.signal])];
  // The operator's endpoints accept no other origin than their own, and a provider redeems a code only once.
  const reply = await (/^v1\/(admin|sign-in)\//.test(options.path)
    ? fetchReply(PAGE_URL, requestSignal, () => {})
    : raceAggregators(fetchReply, options.maxSilenceMs ?? DEFAULT_MAX_SILENCE_MS, requestSignal));
  clearTimeout(timer);
  controller.abort(); // Cancels the attempts that lost.
  if (!reply) throw new Error('No server responds.');

  const { status } = reply.response;
  if (status < 400) return reply;
  const body = await new Response(reply.content).json().catch(() => null);
  // Of the page's headers, only a pasted token can be too large.
  if ((status === 401 || status === 431) && getToken()) {
    const reason = getToken().startsWith('session')
      ? 'Your session has ended.'
      : 'The server did not accept that token.';
    setToken('', reason, body?.error?.message);
  }
  throw new Error(body?.error?.message ?? `The server answered with HTTP status ${status}.`, { cause: status });
}

/** @param {string} message The server's text, which quotes an unknown id first. */
export function explainInvalidQuery(message) {
  const [id] = message.match(/"[^"]*"/) ?? [];
  if (id?.startsWith('"list:')) return 'The chosen store list has been deleted, or your token does not cover it.';
  return `The page cannot show ${id ? `the choice ${id}` : 'this choice of dates and filters'}.`;
}

/**
 * Returns one sentence for the analyst about an error of sendRequest, and the server's own text for the operator.
 * @param {Error} failure
 */
export function explainFailure({ message, cause }) {
  if (!cause) return { error: message, detail: '' };
  const sentences = {
    400: explainInvalidQuery(message),
    403: 'Your token does not cover these stores.',
  };
  return { error: sentences[/** @type {400} */ (cause)] ?? 'The servers cannot answer right now.', detail: message };
}

/**
 * Reports whether an error of sendRequest is an aggregator's verdict on the request, and not a failure to serve it.
 * @param {Error} error
 */
export const isRefusal = ({ cause }) => REFUSAL_STATUSES.includes(Number(cause));

/**
 * @template T
 * @typedef {{ data?: T, error?: string, detail?: string, isRefused?: boolean, loadedAt?: Date }} ResourceState
 */

/**
 * Loads path, unless it is empty, and revalidates it intervalMs after each reply while the tab is visible.
 * data belongs to the current path and body. It keeps its identity while the reply is unchanged or a refresh fails.
 * A refusal removes it.
 * @template T
 * @param {string} path
 * @param {string | undefined} body
 * @param {number} intervalMs 0 disables the refresh.
 * @param {(data: T) => string} [checkData] Returns why a reply counts as a failed refresh, or an empty string. Such a
 *   reply becomes data only in the absence of an earlier one.
 * @param {(text: string) => T} parseData
 * @returns {ResourceState<T> & { reload: () => void }}
 */
export function useResource(path, body, intervalMs, checkData, parseData = JSON.parse) {
  const key = path + body;
  const [state, setState] = useState(/** @type {ResourceState<T> & { key?: string }} */ ({}));
  const [reloadCount, setReloadCount] = useState(0);
  // A layout effect sends the request before the next paint instead of after it.
  useLayoutEffect(() => {
    const controller = new AbortController();
    let timer = 0;
    let entityTag = '';
    /** @param {ResourceState<T> & { fallback?: T }} update */
    const updateState = ({ fallback, ...update }) =>
      setState((previous) => {
        const kept = previous.key === key ? previous : {};
        return { ...kept, data: kept.data ?? fallback, detail: '', isRefused: false, ...update, key };
      });

    async function fetchUpdate() {
      const { response, content } = await sendRequest({ path, body, entityTag }, controller.signal);
      const change = response.status === 304 ? {} : { data: parseData(await content.text()) };
      const error = change.data && checkData?.(change.data);
      if (error) {
        rotateAggregators(); // This one may be on the minority side of a partition.
        return { error, fallback: change.data };
      }
      entityTag = response.headers.get('ETag') ?? '';
      return { ...change, error: '', loadedAt: new Date() };
    }
    async function loadResource() {
      timer = setTimeout(updateState, STALL_NOTICE_DELAY_MS, { error: 'No server has answered yet. Still trying.' });
      const update = await fetchUpdate().catch((error) => {
        if (!isRefusal(error)) return explainFailure(error);
        entityTag = '';
        return { ...explainFailure(error), isRefused: true, data: undefined, loadedAt: undefined };
      });
      if (controller.signal.aborted) return;
      clearTimeout(timer);
      updateState(update);
      const hasFailed = update.error && !('isRefused' in update);
      if (intervalMs) timer = setTimeout(loadWhenVisible, hasFailed ? RETRY_INTERVAL_MS : intervalMs);
    }
    function loadWhenVisible() {
      if (!document.hidden) loadResource();
      else document.addEventListener('visibilitychange', loadResource, { once: true, signal: controller.signal });
    }
    if (path) loadResource();
    return () => {
      controller.abort();
      clearTimeout(timer);
    };
  }, [key, intervalMs, reloadCount]);
  return { ...(state.key === key && state), reload: () => setReloadCount((count) => count + 1) };
}
