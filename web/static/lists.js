// The analysts' own store lists. The rest of the page sees them as store groups.

import { useLayoutEffect, useRef, useState } from 'preact/hooks';
import { explainFailure, isRefusal, sendRequest, useResource } from './api.js';
import { compileFilter, LOCATIONS } from './catalog.js';
import { Alert, Menu } from './controls.js';
import { html } from './html.js';
import { formatCount } from './measures.js';

const COPY_KEY = 'storesum.lists';
const COLUMN_HEADING = /^(stores?[ _]?)?(ids?|numbers?|codes?)?$/i;
const MAX_NAMED_IDS = 20;

/** @typedef {{ id: string, name: string, stores: string[], is_shared: boolean }} StoreList */
/** @typedef {StoreList & { owner: string, is_own: boolean }} VisibleList */
/** @typedef {{ lists: VisibleList[], unknown_ids: string[], owner_key: string }} Listing */
/** @typedef {ReturnType<typeof useStoreLists>} ListState */

/** @returns {Record<string, StoreList[]>} By owner, the browser's copy, which detects and repairs a central loss. */
const readCopies = () => JSON.parse(localStorage.getItem(COPY_KEY) ?? '{}');

/** @type {(ownerKey: string, lists: StoreList[]) => void} */
function writeCopy(ownerKey, lists) {
  try {
    localStorage.setItem(COPY_KEY, JSON.stringify({ ...readCopies(), [ownerKey]: lists }));
  } catch {
    // The storage is full. The aggregators still have the lists.
  }
}

/** @param {StoreList} list */
const saveList = ({ id, name, stores, is_shared }) =>
  sendRequest({ path: 'v1/store-lists', body: JSON.stringify({ id, name, stores, is_shared }) });

/**
 * @param {View} view
 * @param {boolean} hasCatalog
 * @param {number} intervalMs
 */
export function useStoreLists({ filter, options }, hasCatalog, intervalMs) {
  const viewIDs = [...(filter.store_group ?? []), options.control].filter((id) => id.startsWith('list:'));
  const copies = readCopies();
  const ids = new Set([...viewIDs, ...Object.values(copies).flatMap((copy) => copy.map(({ id }) => id))]);
  const path = `v1/store-lists?${new URLSearchParams([...ids].sort().map((id) => ['id', id]))}`;
  /** @type {ReturnType<typeof useResource<Listing>>} */
  const { data, error, reload } = useResource(hasCatalog ? path : '', undefined, intervalMs);
  const listing = useRef(data);
  listing.current = data ?? listing.current;
  const { lists = [], unknown_ids: unknownIDs = [], owner_key: ownerKey = '' } = listing.current ?? {};
  const lostLists = (copies[ownerKey] ?? []).filter(({ id }) => unknownIDs.includes(id));
  const ownLists = lists.filter((list) => list.is_own);
  useLayoutEffect(() => data && writeCopy(ownerKey, [...ownLists, ...lostLists]), [data]);
  function discardLostLists() {
    writeCopy(ownerKey, ownLists);
    reload();
  }
  const isNeeded = viewIDs.length > 0 && !listing.current;
  return { lists, lostLists, discardLostLists, isNeeded, error, reload };
}

/** @type {(reply: CatalogReply, lists: VisibleList[]) => CatalogReply} */
export function addListsAsGroups(reply, lists) {
  if (lists.length === 0) return reply;
  const stores = new Map(reply.stores.map((store) => [store.id, { ...store, groups: [...(store.groups ?? [])] }]));
  for (const list of lists) for (const id of list.stores) stores.get(id)?.groups.push(list.id);
  const groups = lists.map(({ id, name, owner, is_own }) => ({ id, name: is_own ? name : `${name} (${owner})` }));
  return { ...reply, stores: [...stores.values()], store_groups: [...(reply.store_groups ?? []), ...groups] };
}

/** @param {{ listState: ListState }} props */
export function LostListsAlert({ listState: { lostLists, discardLostLists, reload } }) {
  const [message, setMessage] = useState('');
  if (lostLists.length === 0) return null;
  const restoreLists = () => Promise.all(lostLists.map(saveList)).then(reload, (error) => setMessage(error.message));
  return html`<${Alert}>
    <span>The servers no longer have your lists ${lostLists.map(({ name }) => name).join(', ')}. ${message}</span>
    <button id="restore-lists" onClick=${restoreLists}>Restore</button>
    <button onClick=${discardLostLists}>Discard</button>
  <//>`;
}

/**
 * Returns the store ids in text, which can be a spreadsheet's column with its heading.
 * @type {(text: string, catalog: Catalog) => string[]}
 */
function parseStoreIDs(text, { members }) {
  const fields = text
    .split(/[\n\t,;]/)
    .map((field) => field.trim())
    .filter(Boolean);
  if (!members.store.has(fields[0]) && COLUMN_HEADING.test(fields[0])) fields.shift();
  // An id can contain a space, so spaces separate only where the whole field is no id.
  return fields.flatMap((id) => (members.store.has(id) ? id : id.split(/\s+/)));
}

/**
 * Returns why a new list cannot be saved, or an empty string.
 * @type {(name: string, storeIDs: string[], catalog: Catalog) => string}
 */
function checkList(name, storeIDs, { members }) {
  if (!name) return 'enter a name';
  if (
    [...members.store_group.values()].some((group) => (group.name || group.id).toLowerCase() === name.toLowerCase())
  ) {
    return `a list or a store group is already named ${name}`;
  }
  if (storeIDs.length === 0) return 'the list has no store id';
  const unknownIDs = [...new Set(storeIDs)].filter((id) => !members.store.has(id));
  const rest = unknownIDs.length > MAX_NAMED_IDS ? ` and ${unknownIDs.length - MAX_NAMED_IDS} more` : '';
  return unknownIDs.length > 0
    ? `you have no store with the id ${unknownIDs.slice(0, MAX_NAMED_IDS).join(', ')}${rest}`
    : '';
}

/** @typedef {{ current: { name: string, storeText: string, isShared: boolean } }} Draft */

/**
 * draft keeps the form's fields while the menu is closed.
 * @param {ControlProps & { listState: ListState, draft: Draft }} props
 */
function ListEditor({ scope, catalog, listState: { lists, error, reload }, draft }) {
  const formRef = useRef(/** @type {HTMLFormElement | null} */ (null));
  useLayoutEffect(() => {
    const { list_name, list_stores, is_shared } = /** @type {HTMLFormElement} */ (formRef.current);
    ({ name: list_name.value, storeText: list_stores.value, isShared: is_shared.checked } = draft.current);
    return () => {
      draft.current = { name: list_name.value, storeText: list_stores.value, isShared: is_shared.checked };
    };
  }, []);
  const [message, setMessage] = useState('');
  const isSaving = useRef(false);
  const selectedIDs = catalog.stores.filter(compileFilter(scope.filter, LOCATIONS)).map(({ id }) => id);

  /** @type {(request: Promise<unknown>, successText: string) => Promise<void>} */
  const reportOutcome = (request, successText) =>
    request
      .then(
        () => setMessage(successText),
        (failure) =>
          setMessage(
            isRefusal(failure) ? `Refused: ${failure.message}` : `Not confirmed. ${explainFailure(failure).error}`,
          ),
      )
      .then(reload);

  /** @param {ElementEvent<HTMLFormElement>} event */
  function submitList(event) {
    event.preventDefault();
    const form = event.currentTarget;
    const [name, storeText] = [form.list_name.value.trim(), form.list_stores.value.trim()];
    const stores = storeText ? parseStoreIDs(storeText, catalog) : selectedIDs;
    if (isSaving.current) return;
    const problem = checkList(name, stores, catalog);
    if (problem) {
      setMessage(`Not saved: ${problem}.`);
      return;
    }
    isSaving.current = true;
    const request = saveList({ id: `list:${crypto.randomUUID()}`, name, stores, is_shared: form.is_shared.checked });
    reportOutcome(
      request.then(() => form.reset()),
      `Saved ${name}. Choose it as a store group or as the control.`,
    ).then(() => {
      isSaving.current = false;
    });
  }

  /** @param {VisibleList} list */
  function renderList({ id, name, stores, is_shared }) {
    const deleteList = () =>
      reportOutcome(sendRequest({ path: 'v1/store-lists/delete', body: JSON.stringify({ id }) }), `Deleted ${name}.`);
    return html`<details key=${id}>
      <summary>${name}: ${formatCount(stores.length, 'store')}${is_shared && ', shared'}</summary>
      <textarea readonly aria-label="Store ids" value=${stores.join(', ')} />
      <button onClick=${deleteList}>Delete it, and break its links</button>
    </details>`;
  }
  return html`<form ref=${formRef} onSubmit=${submitList}>
      <input name="list_name" aria-label="Name" placeholder="Name of a new list" required maxlength="60" />
      <textarea name="list_stores" rows="3" aria-label="Store ids"
        placeholder=${`Paste store ids, or leave empty for the ${formatCount(selectedIDs.length, 'selected store')}`} />
      <label><input type="checkbox" name="is_shared" /> Offer it to every analyst</label>
      <button class="primary">Save list</button>
    </form>
    <p class="note" role="status">${message || error}</p>
    <div class="scroll">${lists.filter((list) => list.is_own).map(renderList)}</div>`;
}

/** @param {ControlProps & { listState: ListState }} props */
export function ListMenu(props) {
  const draft = useRef({ name: '', storeText: '', isShared: false });
  const renderEditor = () => html`<${ListEditor} ...${props} draft=${draft} />`;
  return html`<${Menu} name="list" text="My lists" renderContent=${renderEditor} />`;
}
