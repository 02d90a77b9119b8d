// Single sign-on: the redirects to and from the identity provider, and signing out.

import { getToken, sendRequest, setToken } from './api.js';
import { PAGE_URL } from './failover.js';

const ATTEMPT_KEY = 'storesum.attempt';
const SESSION_KEY = 'storesum.session';
/** A URL with this fragment starts a sign-in. */
const SIGN_IN_FRAGMENT = '#sign-in';
const START_TIMEOUT_MS = 7000;

/** @typedef {{ token: string, expires_in: number, sign_out_url?: string, startTime: number }} Session */

/** @param {string} key */
const readItem = (key) => JSON.parse(sessionStorage.getItem(key) ?? 'null');

/** @type {(path: string, body: object, signal?: AbortSignal) => Promise<Record<string, string>>} */
async function postJSON(path, body, signal) {
  const { content } = await sendRequest({ path, body: JSON.stringify(body) }, signal);
  return JSON.parse(await content.text());
}

/** @param {Error} error */
const reportFailure = (error) => setToken('', `You are not signed in: ${error.message}`);

async function redirectToProvider() {
  try {
    const signal = AbortSignal.timeout(START_TIMEOUT_MS);
    const attempt = await postJSON('v1/sign-in/start', { redirect_uri: PAGE_URL }, signal);
    sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify({ ...attempt, search: location.search }));
    location.assign(attempt.url);
  } catch (error) {
    if (/** @type {Error} */ (error).cause) throw error;
    // The provider would redirect to an aggregator that is down, so the sign-in moves to one that responds.
    const { response } = await sendRequest({ path: 'v1/sign-in' });
    location.assign(new URL(`../${location.search}${SIGN_IN_FRAGMENT}`, response.url));
  }
}

export const startSignIn = () => redirectToProvider().catch(reportFailure);

/** @param {URLSearchParams} parameters Those of the provider's redirect. */
async function finishSignIn(parameters) {
  const attempt = readItem(ATTEMPT_KEY);
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, '', location.pathname + (attempt?.search ?? ''));
  if (attempt?.state !== parameters.get('state')) {
    if (getToken()) return;
    throw new Error('this tab has not started that sign-in.');
  }
  if (parameters.has('error')) throw new Error(parameters.get('error_description') ?? `${parameters.get('error')}`);
  const callback = { redirect_uri: PAGE_URL, code: parameters.get('code'), verifier: attempt.verifier };
  const session = await postJSON('v1/sign-in/finish', callback);
  sessionStorage.setItem(SESSION_KEY, JSON.stringify({ ...session, startTime: Date.now() }));
  setToken(session.token);
}

/** Takes the step of a sign-in that the URL asks for, if any. */
export async function continueSignIn() {
  const parameters = new URLSearchParams(location.search);
  if (parameters.has('state') && (parameters.has('code') || parameters.has('error'))) {
    await finishSignIn(parameters).catch(reportFailure);
  } else if (location.hash === SIGN_IN_FRAGMENT) {
    history.replaceState(null, '', location.pathname + location.search);
    await startSignIn();
  }
}

/**
 * Asks the provider again if the refused session has run its course. One that is refused early, as by an aggregator
 * with a wrong clock, would make the redirects loop.
 * @param {string} serverText
 */
export function renewExpiredSession(serverText) {
  /** @type {Session | null} */
  const session = readItem(SESSION_KEY);
  sessionStorage.removeItem(SESSION_KEY);
  if (session && serverText.includes('expired') && Date.now() - session.startTime > (1000 * session.expires_in) / 2) {
    startSignIn();
  }
}

export async function signOut() {
  /** @type {Session | null} */
  const session = readItem(SESSION_KEY);
  sessionStorage.removeItem(SESSION_KEY);
  if (session?.token !== getToken()) return setToken('');
  const isConfirmed = await sendRequest({ path: 'v1/sign-out', body: '{}' }).then(
    () => true,
    (error) => error.cause === 401,
  );
  if (!isConfirmed) {
    return setToken('', 'This tab has forgotten the session, but the servers have not confirmed the sign-out.');
  }
  setToken('');
  if (session.sign_out_url) location.assign(session.sign_out_url);
}
