// The store and product filters: a menu to choose members, and the path of what is chosen.

import { useState } from 'preact/hooks';
import {
  compileFilter,
  describeFilter,
  formatDimension,
  formatTokenScope,
  getHierarchy,
  LOCATIONS,
  pickDimensions,
  pickHierarchy,
  searchMembers,
} from './catalog.js';
import { Menu, SearchBox } from './controls.js';
import { html } from './html.js';
import { capitalizeText, formatInteger } from './measures.js';

const MAX_LISTED_MEMBERS = 100;

/** @typedef {ControlProps & { hierarchy: Hierarchy }} FilterProps */

/** @param {FilterProps} props */
function MemberPicker({ hierarchy, scope: { filter }, catalog, updateView }) {
  const [text, setText] = useState('');
  // Members that were selected on opening come first. The order then stays, so that no row moves under the pointer.
  const [initialFilter] = useState(filter);
  const passesOthers = compileFilter(
    pickDimensions(filter, (dimension) => dimension !== hierarchy.child),
    hierarchy,
  );

  /** @param {string} dimension */
  function renderDimension(dimension) {
    const selectedIDs = filter[dimension] ?? [];
    /** @param {Member} member */
    const isListed = (member) =>
      dimension !== hierarchy.child || selectedIDs.includes(member.id) || passesOthers(member);
    /** @param {Member} member */
    const getRank = (member) => (initialFilter[dimension]?.includes(member.id) ? 0 : 1);
    const members = searchMembers(catalog, dimension, text)
      .filter(isListed)
      .sort((a, b) => getRank(a) - getRank(b));
    if (members.length === 0) return null;

    /** @param {Member} member */
    function renderMember({ id, name }) {
      const isSelected = selectedIDs.includes(id);
      const toggledIDs = isSelected ? selectedIDs.filter((other) => other !== id) : [...selectedIDs, id];
      return html`<label key=${id}>
        <input type="checkbox" name=${dimension} value=${id} checked=${isSelected}
          onChange=${() => updateView({ [dimension]: toggledIDs })} />
        ${name || id}
      </label>`;
    }
    const hiddenCount = members.length - MAX_LISTED_MEMBERS;
    return html`<fieldset key=${dimension}>
      <legend>${capitalizeText(formatDimension(dimension))}</legend>
      ${members.slice(0, MAX_LISTED_MEMBERS).map(renderMember)}
      ${hiddenCount > 0 && html`<p class="note">Search for ${formatInteger(hiddenCount)} more.</p>`}
    </fieldset>`;
  }
  const dimensions = Object.keys(catalog.members).filter((dimension) => getHierarchy(dimension) === hierarchy);
  const lists = dimensions.map(renderDimension).filter(Boolean);
  return html`<${SearchBox} name="member_search" label="Search" value=${text} onSearch=${setText} />
    <div class="scroll">${lists.length > 0 ? lists : html`<p class="note">Nothing matches.</p>`}</div>`;
}

/**
 * The selections in one hierarchy. Each step of the path clears those after it.
 * @param {FilterProps} props
 */
export function FilterPath(props) {
  const { hierarchy, scope, catalog, updateView } = props;
  const { name, rootLabel } = hierarchy;
  const scopeText = hierarchy === LOCATIONS && formatTokenScope(catalog);
  const rootText = scopeText ? `${catalog.token_stores ? 'Your stores:' : 'Stores in'} ${scopeText}` : rootLabel;
  const selections = describeFilter(catalog, pickHierarchy(scope.filter, hierarchy));

  /** @type {(text: string, index: number) => Markup} */
  function renderStep(text, index) {
    const changes = Object.fromEntries(selections.slice(index).map(({ dimension }) => [dimension, '']));
    if (index === 0) Object.assign(changes, { [`${name}_level`]: '', [`${name}_search`]: '' });
    return html`<button key=${index} aria-current=${index === selections.length}
      onClick=${() => updateView(changes)}>${text}</button>`;
  }
  return html`<nav class="path" tabindex="-1" id=${`${name}-path`} aria-label=${`${name} filter`}>
    ${[rootText, ...selections.map(({ text }) => text)].map(renderStep)}
    <${Menu} key="menu" name="filter" text="Choose" label=${rootLabel.replace('All', 'Choose')}
      renderContent=${() => html`<${MemberPicker} ...${props} />`} />
  </nav>`;
}
