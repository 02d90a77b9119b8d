// Components that several panels share.

import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { formatFilter } from './catalog.js';
import { describeStoreCoverage, getState, STORE_STATES } from './coverage.js';
import { formatRange } from './dates.js';
import { ExportFormats } from './export.js';
import { html } from './html.js';
import { applyChanges } from './view.js';

const SEARCH_DELAY_MS = 200;
const MENU_MARGIN_PX = 8;

/** @typedef {{ options: Record<string, string>, value: string, onChange: (value: string) => void }} ChoiceProps */

/**
 * A row of buttons, one of which is pressed. options maps a value to its text.
 * @param {ChoiceProps & { label: string }} props
 */
export function Segments({ label, options, value, onChange }) {
  return html`<div class="segments" role="group" aria-label=${label}>
    ${Object.entries(options).map(
      ([option, text]) => html`<button key=${option} value=${option}
        aria-pressed=${option === value} onClick=${() => onChange(option)}>${text}</button>`,
    )}
  </div>`;
}

/** @param {ChoiceProps & { name: string, label: string }} props */
export function Select({ name, label, options, value, onChange }) {
  /** @param {ElementEvent<HTMLSelectElement>} event */
  const handleChange = (event) => onChange(event.currentTarget.value);
  return html`<select name=${name} aria-label=${label} value=${value} onChange=${handleChange}>
    ${Object.entries(options).map(([option, text]) => html`<option key=${option} value=${option}>${text}</option>`)}
  </select>`;
}

/**
 * A text filter. It calls onSearch after a pause in typing.
 * @param {{ name: string, label: string, value: string, onSearch: (text: string) => void }} props
 */
export function SearchBox({ name, label, value, onSearch }) {
  const [text, setText] = useState(value);
  useLayoutEffect(() => setText(value), [value]);
  useLayoutEffect(() => {
    const timer = setTimeout(() => text !== value && onSearch(text), SEARCH_DELAY_MS);
    return () => clearTimeout(timer);
  }, [text, value]);
  /** @param {ElementEvent<HTMLInputElement>} event */
  const handleInput = (event) => setText(event.currentTarget.value);
  return html`<input type="search" name=${name} placeholder=${label} aria-label=${label} value=${text}
    onInput=${handleInput} />`;
}

/**
 * A button with a drop-down, which Escape or any action elsewhere closes. renderContent runs only while it is open.
 * @param {{ name: string, text: Markup, label?: string, renderContent: (close: () => void) => Markup }} props
 */
export function Menu({ name, text, label, renderContent }) {
  const [isOpen, setIsOpen] = useState(false);
  const menu = useRef(/** @type {HTMLElement | null} */ (null));
  function closeMenu() {
    setIsOpen(false);
    menu.current?.querySelector('button')?.focus();
  }
  useLayoutEffect(() => {
    if (!isOpen) return undefined;
    const content = /** @type {HTMLElement} */ (menu.current?.lastElementChild);
    const overflow = content.getBoundingClientRect().right + MENU_MARGIN_PX - document.documentElement.clientWidth;
    content.style.translate = `${-Math.max(overflow, 0)}px`;
    content.querySelector('input')?.focus();
    const controller = new AbortController();
    /** @param {Event} event */
    const closeIfOutside = (event) => menu.current?.contains(/** @type {Node} */ (event.target)) || setIsOpen(false);
    addEventListener('pointerdown', closeIfOutside, controller);
    addEventListener('focusin', closeIfOutside, controller);
    addEventListener('keydown', (event) => event.key === 'Escape' && closeMenu(), controller);
    return () => controller.abort();
  }, [isOpen]);
  // Without the tabindex, a click on text would move the focus to an ancestor, which is outside.
  return html`<div class=${`menu ${name}-menu`} tabindex="-1" ref=${menu}>
    <button aria-label=${label} aria-expanded=${isOpen} onClick=${() => setIsOpen(!isOpen)}>${text}</button>
    ${isOpen && html`<div class="card">${renderContent(closeMenu)}</div>`}
  </div>`;
}

/** @param {{ children: Markup }} props */
export const Alert = ({ children }) => html`<div class="alert" role="alert">${children}</div>`;

/**
 * The reason why a resource is not current, with the time of what is still shown.
 * @param {{ resource: ReturnType<typeof import('./api.js').useResource>, showsDetail?: boolean, id?: string }} props
 */
export function ResourceAlert({ resource, showsDetail, id = 'connection' }) {
  const { error, detail, isRefused, loadedAt, reload } = resource;
  if (!error) return null;
  const time = loadedAt?.toLocaleString('en-GB', { dateStyle: 'medium', timeStyle: 'medium' });
  const retryButton = html`<button onClick=${reload}>Retry</button>`;
  return html`<div id=${id} class="alert" role="alert">
    <span>${time && html`<strong>Not updated since ${time}. </strong>`}${error}</span>
    ${detail && (showsDetail ? html`<span>${detail}</span>` : html`<${ServerText}>${detail}<//>`)}
    ${isRefused && location.search ? html`<${ResetLink} />` : retryButton}
  </div>`;
}

/**
 * A link to the sales or the stores page. It keeps the view, and loads no document from an aggregator that may be down.
 * @param {{ page: string, updateView: UpdateView, children: Markup }} props
 */
export function PageLink({ page, updateView, children }) {
  /** @param {MouseEvent} event */
  function openPage(event) {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    updateView({ page });
  }
  const href = `?${applyChanges(location.search, { page })}`;
  return html`<a id=${`${page || 'sales'}-link`} href=${href} onClick=${openPage}>${children}</a>`;
}

/** @param {{ children: Markup }} props */
export const ServerText = ({ children }) => html`<details><summary>For your operator</summary>${children}</details>`;

export const ResetLink = () => html`<a href=${location.pathname}>Remove all choices</a>`;

/** @param {{ children: Markup }} props */
export const EmptyState = ({ children }) => html`<p class="empty-state">${children}</p>`;

/**
 * The bar that stays at the top. Its height varies with wrapping and alerts, and base.css keeps the focus below it.
 * @param {{ children: Markup }} props
 */
export function StickyBar({ children }) {
  const bar = useRef(/** @type {HTMLElement | null} */ (null));
  useLayoutEffect(() => {
    const element = /** @type {HTMLElement} */ (bar.current);
    const recordHeight = () => document.body.style.setProperty('--sticky-height', `${element.offsetHeight}px`);
    const observer = new ResizeObserver(recordHeight);
    observer.observe(element);
    return () => observer.disconnect();
  }, []);
  return html`<div class="sticky" ref=${bar}>${children}</div>`;
}

/** @param {{ entry: StoreCoverage }} props */
export const StoreBadge = ({ entry }) => html`<span class=${`badge ${getState(entry)}`}
  title=${describeStoreCoverage(entry)}>${STORE_STATES[getState(entry)]}</span>`;

/**
 * Previous and next buttons around children. A button without changes is disabled.
 * @param {{ noun: string, previous?: ViewChanges, next?: ViewChanges, updateView: UpdateView, children: Markup }} props
 */
export function Stepper({ noun, previous, next, updateView, children }) {
  /** @type {(label: string, symbol: string, changes?: ViewChanges) => Markup} */
  const renderButton = (label, symbol, changes) => html`<button aria-label=${`${label} ${noun}`} disabled=${!changes}
    onClick=${() => changes && updateView(changes)}>${symbol}</button>`;
  return html`<div class="stepper" tabindex="-1">
    ${renderButton('Previous', '‹', previous)}${children}${renderButton('Next', '›', next)}
  </div>`;
}

/**
 * A card for one result. Its heading names the filter and dates, so that it can be read, or pasted, by itself.
 * notice, unless it is empty, says why the result has no figures, and replaces children and the export.
 * @param {{ id: string, title: string, filter: Filter, catalog: Catalog, result?: Result, controls?: Markup,
 *   exportQuery?: Query | null, keepsDates?: boolean, notice?: string, children: Markup }} props
 */
export function Panel(props) {
  const { id, title, filter, catalog, result, controls, keepsDates, notice, children } = props;
  const { exportQuery = result?.query } = props;
  const filterText = formatFilter(catalog, filter);
  const heading = filterText ? `${title}: ${filterText}` : title;
  /** @param {() => void} close */
  const renderFormats = (close) =>
    html`<${ExportFormats} title=${heading} query=${exportQuery} ...${{ catalog, keepsDates }} onSaved=${close} />`;
  const menu = html`<${Menu} name="export" text="Export" label="Export ${title}" renderContent=${renderFormats} />`;
  const content = notice ? html`<${EmptyState}>${notice}<//>` : children;
  return html`<section id=${id} class="card panel" tabindex="-1" aria-labelledby=${`${id}-title`}>
    <header>
      <hgroup>
        <h2 id=${`${id}-title`}>${heading}</h2>
        <p class="note">
          ${result && formatRange(result.query)}
          ${result?.status === 'partial' && html`<span class="badge">Partial</span>`}
        </p>
      </hgroup>
      ${controls}
      ${exportQuery && !notice && menu}
    </header>
    ${result?.error ? html`<${Alert}>${result.error.message}<//>` : content}
  </section>`;
}

/**
 * items maps a swatch's CSS class to its text. An item with a falsy text is omitted.
 * @param {{ items: Record<string, string | false | undefined> }} props
 */
export function Legend({ items }) {
  const entries = Object.entries(items).filter(([, text]) => text);
  return html`<ul class="legend">
    ${entries.map(([name, text]) => html`<li key=${name}><span class=${`swatch ${name}`} />${text}</li>`)}
  </ul>`;
}
