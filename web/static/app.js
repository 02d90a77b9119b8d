// The entry point: the sign-in form, or the dashboard once the tab has a token.

import { render } from 'preact';
import { consumeTokenFragment, getToken, SESSION_EVENT, setToken } from './api.js';
import { Alert } from './controls.js';
import { Dashboard } from './dashboard.js';
import { html } from './html.js';
import { preserveFocus, suppressRepeatedClicks } from './input.js';
import { Brand } from './toolbar.js';

/** @param {{ reason?: string }} props */
function SignIn({ reason }) {
  /** @param {ElementEvent<HTMLFormElement>} event */
  function submitToken(event) {
    event.preventDefault();
    const token = event.currentTarget.token.value.trim();
    setToken(token, token ? '' : 'Enter your token.');
  }
  return html`<form id="sign-in" class="card" onSubmit=${submitToken}>
    <${Brand} />
    <label for="token">Analyst token</label>
    <input id="token" name="token" type="password" autocomplete="current-password" required
      ref=${(/** @type {HTMLElement | null} */ input) => input?.focus()} />
    ${reason && html`<${Alert}>${reason}<//>`}
    <button class="primary">Sign in</button>
    <p class="note">Ask your operator for one. This tab keeps it until it closes.</p>
  </form>`;
}

/** @param {string} [reason] Why the previous token was refused. */
function renderApp(reason) {
  const page = getToken() ? html`<${Dashboard} key=${getToken()} />` : html`<${SignIn} reason=${reason} />`;
  render(page, /** @type {HTMLElement} */ (document.getElementById('app')));
}

suppressRepeatedClicks();
preserveFocus();
consumeTokenFragment();
addEventListener('hashchange', consumeTokenFragment);
addEventListener(SESSION_EVENT, (event) => renderApp(/** @type {CustomEvent} */ (event).detail));
renderApp();
