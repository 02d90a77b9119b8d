import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { getName, LOCATIONS, PRODUCTS } from './catalog.js';
import { PageLink, Select, Stepper } from './controls.js';
import { formatRange } from './dates.js';
import { FilterPath } from './filters.js';
import { nameRange, stepRange } from './grains.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { signOut } from './signin.js';
import { COMPARISONS, checkRange, formatRangeName, NAMED_RANGES, WEEK_RANGES } from './view.js';

// A date input reports a complete date after each keystroke, such as the 2nd on the way to the 29th.
const TYPING_DELAY_MS = 600;
const REFUND_BASES = { sale_date: 'Returns by sale date', return_date: 'Returns by return date' };

export const Brand = () => html`<h1 class="brand"><img src="static/icon.svg" alt="" />storesum</h1>`;

/** @param {ControlProps} props */
function RangeSelect({ scope, catalog, updateView }) {
  const { options } = scope;
  const isCustom = options.from || options.to;
  // The URL can have a range that is no preset.
  const names = [...Object.keys(NAMED_RANGES), ...WEEK_RANGES, options.range].filter(Boolean);
  const presets = [
    ...names.map((name) => [name, formatRangeName(name)]),
    ...['1', '7', options.days].map((days) => [`days:${days}`, days === '1' ? 'Latest day' : `Latest ${days} days`]),
  ];
  const customChoice = isCustom && { '': nameRange(catalog, scope) || 'Custom range' };
  const choices = { ...Object.fromEntries(presets), ...customChoice };
  /** @param {string} choice */
  function selectRange(choice) {
    const days = choice.split(':')[1] ?? '';
    updateView({ range: days ? '' : choice, days, from: '', to: '' });
  }
  return html`<${Select} name="range" label="Range" options=${choices} onChange=${selectRange}
    value=${isCustom ? '' : options.range || `days:${options.days}`} />`;
}

/**
 * The two date inputs. They edit a draft, which replaces the range only while it is valid.
 * @param {ControlProps} props
 */
function DateInputs({ scope, catalog, updateView }) {
  const { from, to } = scope;
  const [draft, setDraft] = useState({ from, to });
  const [error, setError] = useState('');
  // The edits between one focus and blur share a history entry.
  const editKey = useRef(Symbol());
  function commitDraft() {
    if (draft.from === from && draft.to === to) return setError('');
    setError(checkRange(draft));
    if (!checkRange(draft)) updateView(draft, editKey.current);
  }
  function finishEdit() {
    commitDraft();
    editKey.current = Symbol();
  }
  useLayoutEffect(() => {
    setDraft({ from, to });
    setError('');
  }, [from, to, scope.options]); // Another view discards a refused draft, even if it has the same dates.
  useLayoutEffect(() => {
    const timer = setTimeout(commitDraft, TYPING_DELAY_MS);
    return () => clearTimeout(timer);
  }, [draft]);

  /** @param {ElementEvent<HTMLInputElement>} event */
  const editDraft = ({ currentTarget: { name, value } }) => setDraft({ ...draft, [name]: value });
  /** @type {(name: keyof DayRange, label: string) => Markup} */
  const renderInput = (name, label) => html`<input type="date" name=${name} aria-label=${label} value=${draft[name]}
    max="2199-12-31" aria-invalid=${Boolean(error)} onInput=${editDraft} onBlur=${finishEdit} />`;
  const [previous, next] = checkRange(scope) ? [] : [-1, 1].map((direction) => stepRange(catalog, scope, direction));
  return html`<${Stepper} noun="period" previous=${previous} next=${next} updateView=${updateView}>
      ${renderInput('from', 'First day')}<span class="muted">to</span>${renderInput('to', 'Last day')}
    <//>
    ${error && html`<span id="range-error" class="alert" role="alert">${error}</span>`}`;
}

/** @param {ControlProps & { isStale: boolean }} props */
export function Toolbar(props) {
  const {
    scope: { options },
    updateView,
    isStale,
  } = props;
  /** @type {(name: string, label: string, choices: Record<string, string>) => Markup} */
  const renderSelect = (name, label, choices) => html`<${Select} name=${name} label=${label} options=${choices}
    value=${options[name]} onChange=${(/** @type {string} */ value) => updateView({ [name]: value })} />`;
  const comparisons = Object.entries(COMPARISONS).map(([name, text]) => [name, `Compare with ${text}`]);
  const isLive = options.live === 'on';
  // base.css hides the other controls on a phone. One that changes what the figures mean must stay visible.
  const [showsOptions, setShowsOptions] = useState(false);
  const hasOptions = options.refund_basis !== 'sale_date' || Boolean(options.control);
  const optionsButton = html`<button id="more-options" aria-expanded=${showsOptions}
    onClick=${() => setShowsOptions(!showsOptions)}>Options</button>`;
  const liveText = isStale ? 'Not updating' : 'Live';
  return html`<header class="toolbar">
    <${Brand} />
    <div class="toolbar-controls">
      <${RangeSelect} ...${props} />
      <${DateInputs} ...${props} />
      ${renderSelect('compare', 'Comparison', { ...Object.fromEntries(comparisons), none: 'No comparison' })}
      ${!hasOptions && optionsButton}
      ${renderSelect('refund_basis', 'Refund basis', REFUND_BASES)}
    </div>
    <div class="toolbar-end">
      <button id="live" class=${isStale ? 'stale' : ''} aria-pressed=${isLive}
        onClick=${() => updateView({ live: isLive ? 'off' : 'on' })}>${isLive ? liveText : 'Paused'}</button>
      <${PageLink} page="alerts" updateView=${updateView}>Alerts<//>
      <${PageLink} page="stores" updateView=${updateView}>Stores<//>
      <button class="plain" popovertarget="help">Help</button>
      <button class="plain" id="sign-out" onClick=${signOut}>Sign out</button>
    </div>
  </header>`;
}

/**
 * The filter and dates of every figure. It stays visible while the page scrolls.
 * @param {ControlProps & { children: Markup }} props
 */
export function FilterBar(props) {
  const { scope, catalog, updateView } = props;
  const groupIDs = [...catalog.members.store_group.keys(), scope.options.control].filter(Boolean);
  const groups = groupIDs.map((id) => [id, `Against ${getName(catalog, 'store_group', id)}`]);
  const controlSelect = html`<${Select} name="control" label="Control group" value=${scope.options.control}
    options=${{ '': 'No control group', ...Object.fromEntries(groups) }}
    onChange=${(/** @type {string} */ control) => updateView({ control })} />`;
  /** @type {(name: string) => Markup} */
  const renderSwitch = (name) => html`<label>
    <input type="checkbox" name=${name} checked=${scope.options[name] === 'shown'}
      onChange=${() => updateView({ [name]: scope.options[name] === 'shown' ? '' : 'shown' })} />
    Show ${name}
  </label>`;
  const rangeName = nameRange(catalog, scope);
  return html`<div class="filter-bar">
    <${FilterPath} ...${props} hierarchy=${LOCATIONS} />
    <${FilterPath} ...${props} hierarchy=${PRODUCTS} />
    ${groups.length > 0 && controlSelect}
    ${props.children}
    <span class="switches">${['details', 'bounds'].map(renderSwitch)}<${HelpButton} topic="bounds" /></span>
    <span id="range-text">
      ${rangeName && html`<span class="badge">${rangeName}</span>`}
      ${formatRange(scope)}
    </span>
  </div>`;
}
