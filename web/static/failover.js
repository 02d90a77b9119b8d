// Chooses the aggregator that answers a request.
//
// A paused aggregator keeps its connections open, and so looks like a long query or a slow link. Probes tell them
// apart: a request is repeated elsewhere only if its aggregator ignores a probe while another one answers, or
// reports that it is slow while another one does not.

/** The silence after which a pending request's aggregator is probed, unless its round trip is longer. */
const MIN_PROBE_DELAY_MS = 25;
const MAX_PROBE_DELAY_MS = 1000;
/** A probe is overdue after this time plus its aggregator's round trip. */
const PROBE_MARGIN_MS = 25;
/** Early hedges are limited, because an overloaded cluster also answers probes late. Further ones wait longer. */
const HEDGE_BURST = 3;
const REQUESTS_PER_HEDGE = 10;
const LIMITED_PROBE_MARGIN_MS = 500;
/** It is below the time for which a browser and an aggregator keep an idle connection. */
const WARM_UP_INTERVAL_MS = 60_000;
const PROBE_TIMEOUT_MS = 10_000;
const PROBE_PATH = 'v1/batch';
const PROBE_STATUS = 204;
const SLOW_HEADER = 'Storesum-Slow';

export const PAGE_URL = new URL('.', location.href).href;
/** The base URLs of the aggregators, in the order in which a request tries them. */
let baseURLs = [PAGE_URL];
/** @type {Map<string, number>} The duration of each aggregator's last answered probe. */
const roundTripsMs = new Map();
/** @type {Map<string, Promise<unknown>>} */
const pendingProbes = new Map();
/** @type {Set<string>} The aggregators whose last response had SLOW_HEADER. They are tried last. */
const slowURLs = new Set();
let hedgeTokenCount = HEDGE_BURST;
let lastWarmUpTime = Number.NEGATIVE_INFINITY;

/** @type {(delayMs: number) => Promise<void>} */
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** @param {PerformanceEntry} entry */
function recordRoundTrip(entry) {
  const { name, duration, responseStatus } = /** @type {PerformanceResourceTiming} */ (entry);
  if (responseStatus !== PROBE_STATUS) return;
  const baseURL = name.slice(0, -PROBE_PATH.length);
  // A probe that a pause has delayed must not raise the next timeout by as much.
  const maxRoundTripMs = 2 * (roundTripsMs.get(baseURL) ?? MAX_PROBE_DELAY_MS) + PROBE_MARGIN_MS;
  roundTripsMs.set(baseURL, Math.min(duration, maxRoundTripMs));
}
// Unlike a timer in a callback, the browser's own timing excludes the time in which the page renders.
new PerformanceObserver((entries) => entries.getEntries().forEach(recordRoundTrip)).observe({ type: 'resource' });

/** @type {(baseURL: string, response: Response) => void} */
function recordSlowness(baseURL, response) {
  if (response.headers.has(SLOW_HEADER)) slowURLs.add(baseURL);
  else slowURLs.delete(baseURL);
}

/**
 * Resolves once the aggregator has answered or refused, or after PROBE_TIMEOUT_MS. The probe has the URL and header
 * names of a batch, so it leaves an open connection and a cached CORS preflight for one. It needs no token.
 * @type {(baseURL: string) => Promise<unknown>}
 */
function probeAggregator(baseURL) {
  const headers = { Authorization: 'none', 'Content-Type': 'application/json' };
  const probe =
    pendingProbes.get(baseURL) ??
    fetch(baseURL + PROBE_PATH, { method: 'OPTIONS', headers, signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) })
      .then((response) => recordSlowness(baseURL, response))
      .catch(() => {})
      .finally(() => pendingProbes.delete(baseURL));
  pendingProbes.set(baseURL, probe);
  return probe;
}

/** Keeps a connection to every aggregator. The first probe pays for the handshakes, and the second times the link. */
function warmUpConnections() {
  if (baseURLs.length === 1 || performance.now() - lastWarmUpTime < WARM_UP_INTERVAL_MS) return;
  lastWarmUpTime = performance.now();
  for (const baseURL of baseURLs) probeAggregator(baseURL).then(() => probeAggregator(baseURL));
}

/**
 * Keeps the order of the known aggregators. One that has left the chain must get no more tokens: it may be stolen.
 * @param {CatalogReply['aggregators']} aggregators
 */
export function setAggregators(aggregators) {
  const previousURLs = baseURLs;
  baseURLs = [...new Set([PAGE_URL, ...aggregators.map(({ url }) => new URL(url).href)])];
  preferAggregators(previousURLs);
}

/** @param {string[]} urls The aggregators to try first, as far as they are still listed. */
export function preferAggregators(urls) {
  baseURLs = [...new Set([...urls.filter((url) => baseURLs.includes(url)), ...baseURLs])];
}

/** Makes the next request start with another aggregator. */
export function rotateAggregators() {
  baseURLs = [...baseURLs.slice(1), baseURLs[0]];
}

/** @typedef {{ response: Response, content: Blob }} Reply */
/** @typedef {(baseURL: string, signal: AbortSignal, onProgress: () => void) => Promise<Reply | null>} FetchReply */
/** @typedef {{ baseURL: string, lastProgressTime: number, isEnded: boolean }} Attempt */

/**
 * Returns one of otherURLs that responds while the attempt's aggregator ignores a probe, or undefined.
 * @type {(attempt: Attempt, otherURLs: string[]) => Promise<string | undefined>}
 */
async function checkAttempt(attempt, otherURLs) {
  const startTime = performance.now();
  let isAnswered = false;
  const probe = probeAggregator(attempt.baseURL).then(() => {
    isAnswered = performance.now() - startTime < PROBE_TIMEOUT_MS / 2;
  });
  const marginMs = hedgeTokenCount >= 1 ? PROBE_MARGIN_MS : LIMITED_PROBE_MARGIN_MS;
  const timeout = sleep((roundTripsMs.get(attempt.baseURL) ?? 0) + marginMs);
  const otherURL = await Promise.race(otherURLs.map((url) => probeAggregator(url).then(() => url)));
  // If the browser's own link is slower than usual, the other probe has taken longer too.
  await Promise.race([probe, Promise.all([timeout, sleep((performance.now() - startTime) / 2)])]);
  const isSlower = slowURLs.has(attempt.baseURL) && !slowURLs.has(otherURL) && hedgeTokenCount >= 1;
  if ((isAnswered && !isSlower) || attempt.isEnded || attempt.lastProgressTime > startTime) return undefined;
  hedgeTokenCount = Math.max(hedgeTokenCount - 1, 0);
  return otherURL;
}

/**
 * Returns the one of otherURLs to try next, once the attempt has failed or stalled.
 * @type {(attempt: Attempt, otherURLs: string[], maxSilenceMs: number) => Promise<string>}
 */
async function monitorAttempt(attempt, otherURLs, maxSilenceMs) {
  let delayMs = Math.max(MIN_PROBE_DELAY_MS, roundTripsMs.get(attempt.baseURL) ?? 0);
  for (; !attempt.isEnded; delayMs = Math.min(2 * delayMs, MAX_PROBE_DELAY_MS)) {
    await sleep(delayMs);
    const silenceMs = performance.now() - attempt.lastProgressTime;
    // An aggregator can answer probes and no query, as with a stuck disk.
    if (silenceMs > maxSilenceMs) break;
    const otherURL = !attempt.isEnded && silenceMs >= delayMs / 2 && (await checkAttempt(attempt, otherURLs));
    if (otherURL) return otherURL;
  }
  return otherURLs[0];
}

/**
 * Resolves once the aggregators of all attempts ignore a probe for MAX_PROBE_DELAY_MS, or signal is aborted.
 * @type {(attempts: Attempt[], signal: AbortSignal) => Promise<null>}
 */
async function waitForSilence(attempts, signal) {
  for (let isAnswered = true; isAnswered && !signal.aborted;) {
    isAnswered = false;
    for (const { baseURL } of attempts) {
      probeAggregator(baseURL).then(() => {
        isAnswered = true;
      });
    }
    await sleep(MAX_PROBE_DELAY_MS);
  }
  return null;
}

/**
 * Tries the aggregators in turn: the next one at once after a failure, and beside a stalled one. Returns the first
 * reply with a status below 500, or else the last reply once the others are silent, or null.
 * The caller must abort signal afterwards.
 * @type {(fetchReply: FetchReply, maxSilenceMs: number, signal: AbortSignal) => Promise<Reply | null>}
 */
export async function raceAggregators(fetchReply, maxSilenceMs, signal) {
  hedgeTokenCount = Math.min(hedgeTokenCount + 1 / REQUESTS_PER_HEDGE, HEDGE_BURST);
  /** @type {Map<Attempt, Promise<{ attempt: Attempt, reply: Reply | null }>>} */
  const outcomes = new Map();
  const avoidedURLs = baseURLs.filter((url) => slowURLs.has(url));
  for (const url of avoidedURLs) probeAggregator(url);
  let untriedURLs = [...baseURLs.filter((url) => !slowURLs.has(url)), ...avoidedURLs];
  /** @type {Promise<string>[]} The monitor of the latest attempt, while an aggregator is untried. */
  let monitors = [];
  /** @param {string} baseURL */
  function startAttempt(baseURL) {
    const attempt = { baseURL, lastProgressTime: performance.now(), isEnded: false };
    const recordProgress = () => {
      attempt.lastProgressTime = performance.now();
    };
    const outcome = fetchReply(baseURL, signal, recordProgress).then((reply) => {
      attempt.isEnded = true;
      if (reply) recordSlowness(baseURL, reply.response);
      return { attempt, reply };
    });
    outcomes.set(attempt, outcome);
    untriedURLs = untriedURLs.filter((url) => url !== baseURL);
    monitors = untriedURLs.length > 0 ? [monitorAttempt(attempt, untriedURLs, maxSilenceMs)] : [];
  }

  /** @type {Reply | null} */
  let lastReply = null;
  startAttempt(untriedURLs[0]);
  while (outcomes.size > 0) {
    /** @type {Promise<null>[]} */
    const silences = lastReply && untriedURLs.length === 0 ? [waitForSilence([...outcomes.keys()], signal)] : [];
    const event = await Promise.race([...outcomes.values(), ...monitors, ...silences]);
    if (signal.aborted || event === null) break;
    if (typeof event === 'object') {
      outcomes.delete(event.attempt);
      lastReply = event.reply ?? lastReply;
    }
    if (typeof event === 'object' && event.reply && event.reply.response.status < 500) {
      // The aggregators that failed or stalled go last. A slow one keeps its index for when it has recovered.
      const earlierURLs = baseURLs.slice(0, baseURLs.indexOf(event.attempt.baseURL));
      preferAggregators([...earlierURLs.filter((url) => slowURLs.has(url)), event.attempt.baseURL, ...untriedURLs]);
      warmUpConnections();
      break;
    }
    if (untriedURLs.length > 0) startAttempt(typeof event === 'string' ? event : untriedURLs[0]);
  }
  return lastReply;
}
