// The entry point: the sign-in form, or the dashboard once the tab has a token.

import { render } from 'preact';
import { consumeTokenFragment, getToken, SESSION_EVENT, setToken, useResource } from './api.js';
import { Alert } from './controls.js';
import { Dashboard } from './dashboard.js';
import { html } from './html.js';
import { preserveFocus, suppressRepeatedClicks } from './input.js';
import { continueSignIn, renewExpiredSession, startSignIn } from './signin.js';
import { Brand } from './toolbar.js';

const PROVIDER_CHECK_INTERVAL_MS = 60_000;

/** @param {HTMLElement | null} input */
const focusInput = (input) => input?.focus();

/** @param {{ reason?: string }} props */
function SignIn({ reason }) {
  /** @type {ReturnType<typeof useResource<{ is_enabled: boolean }>>} */
  const { data } = useResource('v1/sign-in', undefined, PROVIDER_CHECK_INTERVAL_MS);
  const providerButton = html`<button id="single-sign-on" type="button" class="primary" onClick=${startSignIn}>
    Sign in with your company account</button>`;
  /** @param {ElementEvent<HTMLFormElement>} event */
  function submitToken(event) {
    event.preventDefault();
    const token = event.currentTarget.token.value.trim();
    setToken(token, token ? '' : 'Enter your token.');
  }
  return html`<form id="sign-in" class="card" onSubmit=${submitToken}>
    <${Brand} />
    ${data?.is_enabled && providerButton}
    <label for="token">Analyst token</label>
    <input id="token" name="token" type="password" autocomplete="current-password" required
      ref=${focusInput} />
    ${reason && html`<${Alert}>${reason}<//>`}
    <button class=${data?.is_enabled ? '' : 'primary'}>Sign in${data?.is_enabled && ' with a token'}</button>
    <p class="note">Ask your operator for one. This tab keeps it until it closes.</p>
  </form>`;
}

/** Why the previous token was refused. */
let refusalReason = '';

function renderApp() {
  const page = getToken() ? html`<${Dashboard} key=${getToken()} />` : html`<${SignIn} reason=${refusalReason} />`;
  render(page, /** @type {HTMLElement} */ (document.getElementById('app')));
}

suppressRepeatedClicks();
preserveFocus();
consumeTokenFragment();
addEventListener('hashchange', consumeTokenFragment);
addEventListener(SESSION_EVENT, (event) => {
  const { reason, serverText } = /** @type {CustomEvent} */ (event).detail;
  refusalReason = reason;
  if (!getToken()) renewExpiredSession(serverText);
  renderApp();
});
continueSignIn().then(renderApp);
