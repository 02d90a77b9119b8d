// Look-ups in the reply of GET /v1/catalog.

import { addDays, containsDay, overlapsRange } from './dates.js';

export const ATTRIBUTE_PREFIX = 'attribute.';

/** @type {Hierarchy} */
export const LOCATIONS = { name: 'location', rootLabel: 'All stores', parent: 'region', child: 'store' };
/** @type {Hierarchy} */
export const PRODUCTS = { name: 'product', rootLabel: 'All products', parent: 'department', child: 'category' };

/** @type {(members?: Member[]) => Map<string, Member>} */
const indexMembers = (members) => new Map(members?.map((member) => [member.id, member]));

/** @type {(reply: CatalogReply) => Catalog} */
export function indexCatalog(reply) {
  /** @type {Catalog['members']} */
  const attributes = {};
  for (const store of reply.stores) {
    for (const [name, id] of Object.entries(store.attributes ?? {})) {
      attributes[ATTRIBUTE_PREFIX + name] ??= new Map();
      attributes[ATTRIBUTE_PREFIX + name].set(id, { id });
    }
  }
  return {
    ...reply,
    latestDay: reply.latest_day ?? reply.ranges.today.to,
    attributeDimensions: Object.keys(attributes).sort(),
    // Broad dimensions come first, in the order of the filter menus and paths.
    members: {
      store_group: indexMembers(reply.store_groups),
      ...attributes,
      region: indexMembers(reply.regions),
      store: indexMembers(reply.stores),
      department: indexMembers(reply.departments),
      category: indexMembers(reply.categories),
    },
  };
}

/** @type {(catalog: Catalog, dimension: string, id: string) => string} */
export const getName = (catalog, dimension, id) =>
  catalog.members[dimension]?.get(id)?.name ||
  (dimension === 'store_group' && id.startsWith('list:') ? 'Unknown list' : id);

/** @param {string} dimension */
export const formatDimension = (dimension) => dimension.replace(ATTRIBUTE_PREFIX, '').replaceAll('_', ' ');

/** @param {string} dimension */
export const getHierarchy = (dimension) => (['department', 'category'].includes(dimension) ? PRODUCTS : LOCATIONS);

/** @type {(filter: Filter, isKept: (dimension: string) => boolean) => Filter} */
export const pickDimensions = (filter, isKept) =>
  Object.fromEntries(Object.entries(filter).filter(([dimension]) => isKept(dimension)));

/** @type {(filter: Filter, hierarchy: Hierarchy) => Filter} */
export const pickHierarchy = (filter, hierarchy) =>
  pickDimensions(filter, (dimension) => getHierarchy(dimension) === hierarchy);

/**
 * Returns the ids under which a store or a category counts in a dimension of its hierarchy.
 * @type {(member: Member & Partial<Store>, dimension: string) => (string | undefined)[]}
 */
export function listMemberIDs(member, dimension) {
  if (dimension === 'region' || dimension === 'department') return [member[dimension]];
  if (dimension === 'store_group') return member.groups ?? [];
  if (dimension.startsWith(ATTRIBUTE_PREFIX)) return [member.attributes?.[dimension.slice(ATTRIBUTE_PREFIX.length)]];
  return [member.id];
}

/**
 * Returns a predicate for the stores or categories that pass the hierarchy's part of filter.
 * @type {(filter: Filter, hierarchy: Hierarchy) => (member: Member) => boolean}
 */
export function compileFilter(filter, hierarchy) {
  const selections = Object.entries(pickHierarchy(filter, hierarchy));
  return (member) =>
    selections.every(([dimension, ids]) => listMemberIDs(member, dimension).some((id) => id && ids.includes(id)));
}

/**
 * How a plain keyboard spells the lower-case characters that Unicode does not decompose.
 * @type {Record<string, string>}
 */
const SPELLINGS = { ß: 'ss', ł: 'l', ø: 'o', đ: 'd', ð: 'd', ı: 'i', æ: 'ae', œ: 'oe', þ: 'th', '‘': "'", '’': "'" };

/** @param {string} text */
const normalizeText = (text) =>
  text
    .normalize('NFKD')
    .replace(/\p{M}/gu, '')
    .toLowerCase()
    .replace(/\P{ASCII}/gu, (character) => SPELLINGS[character] ?? character);

/**
 * Returns a predicate for the names that together contain every word of text, in any order, case and accents.
 * @type {(text: string) => (...names: (string | undefined)[]) => boolean}
 */
export function compileSearch(text) {
  const words = normalizeText(text).match(/\S+/g);
  if (!words) return () => true;
  return (...names) => {
    const nameText = normalizeText(names.join(' '));
    return words.every((word) => nameText.includes(word));
  };
}

/**
 * Returns the members whose id, name and parent's name match text.
 * @type {(catalog: Catalog, dimension: string, text: string) => Member[]}
 */
export function searchMembers(catalog, dimension, text) {
  const matchesNames = compileSearch(text);
  const { parent } = getHierarchy(dimension);
  return [...catalog.members[dimension].values()].filter((member) =>
    matchesNames(member.id, member.name, getName(catalog, parent, member[parent] ?? '')),
  );
}

/** @type {(store: Store, day: string) => boolean} */
const isTradingDay = ({ opened, closed, closures, weekly_closures }, day) =>
  containsDay({ from: opened ?? day, to: closed ?? day }, day) &&
  !closures?.some((days) => containsDay(days, day)) &&
  !weekly_closures?.some((days) => containsDay(days, day) && days.weekday === new Date(day).getUTCDay());

/** @type {(store: Store, range: DayRange) => boolean} Reports whether range is not outside the store's lifetime. */
export const existsDuring = ({ opened, closed }, range) =>
  overlapsRange({ from: opened ?? range.from, to: closed ?? range.to }, range);

/** @type {(store: Store, range: DayRange) => boolean} */
export function isTradingDuring(store, { from, to }) {
  const lastDay = store.closed && store.closed < to ? store.closed : to;
  let day = store.opened && store.opened > from ? store.opened : from;
  while (day <= lastDay && !isTradingDay(store, day)) day = addDays(day, 1);
  return day <= lastDay;
}

/**
 * Returns each selection of filter as text, broad dimensions first.
 * @type {(catalog: Catalog, filter: Filter) => { dimension: string, text: string }[]}
 */
export function describeFilter(catalog, filter) {
  const order = Object.keys(catalog.members);
  const selections = Object.entries(filter).sort(([a], [b]) => order.indexOf(a) - order.indexOf(b));
  return selections.map(([dimension, ids]) => ({ dimension, text: formatNames(catalog, dimension, ids) }));
}

/** @type {(catalog: Catalog, dimension: string, ids: string[]) => string} */
function formatNames(catalog, dimension, ids) {
  const names = ids.slice(0, 2).map((id) => getName(catalog, dimension, id));
  return names.join(', ') + (ids.length > 2 ? ` and ${ids.length - 2} more` : '');
}

/**
 * Returns the names of the regions and stores that the token is limited to, or an empty string for the whole chain.
 * @param {Catalog} catalog
 */
export function formatTokenScope(catalog) {
  const regionNames = (catalog.token_regions ?? []).map((id) => getName(catalog, 'region', id));
  return [...regionNames, formatNames(catalog, 'store', catalog.token_stores ?? [])].filter(Boolean).join(', ');
}

/**
 * Returns filter as one line. The token's scope is named, unless filter replaces it with a part of it.
 * @type {(catalog: Catalog, filter: Filter) => string}
 */
export function formatFilter(catalog, filter) {
  const scopeText = filter[catalog.token_stores ? 'store' : 'region'] ? '' : formatTokenScope(catalog);
  return [scopeText, ...describeFilter(catalog, filter).map(({ text }) => text)].filter(Boolean).join(' · ');
}
