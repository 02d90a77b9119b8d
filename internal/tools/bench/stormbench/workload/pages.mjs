// Prints a seeded sample of views, one JSON object to a line, with the batch that the dashboard's own modules build for
// each. Standard input is a reply of GET /v1/catalog. Filter ids are placeholders, which pages.go replaces.
// The arguments are the mix and the number of views. The mix is dashboard, managers, explore, whose views have custom
// dates that end yesterday, or monday, whose views have a role. templates.go describes the output.

import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { indexCatalog, LOCATIONS, PRODUCTS } from '../../../../../web/static/catalog.js';
import { addDays } from '../../../../../web/static/dates.js';
import { buildQueries, encodeBatch, listLevels, resolveBoard } from '../../../../../web/static/queries.js';
import { applyChanges, CHOICES, parseView, resolveView } from '../../../../../web/static/view.js';

/** The probability that a parameter of CHOICES does not have its default value. */
const CHANGE_PROBABILITIES = { range: 0.4, days: 0.7, compare: 0.6, measure: 0.4 };
const DEFAULT_CHANGE_PROBABILITY = 0.1;
const LOCATION_DRILLS = [
  [0.6, {}],
  [0.2, { region: 'id', location_level: 'store' }],
  [0.08, { store: 'id', location_level: 'store', other_stores: 'shown' }],
  [0.03, { store: ['id', 'id', 'id', 'id', 'id'], location_level: 'store' }],
  [0.05, { 'attribute.format': 'id' }],
  [0.03, { store_group: 'test', control: 'control' }],
  [0.01, { location_search: 'id' }],
];
const PRODUCT_DRILLS = [
  [0.6, {}],
  [0.2, { department: 'id', product_level: 'category' }],
  [0.19, { department: 'id', category: 'id', product_level: 'category' }],
  [0.01, { product_search: 'id' }],
];
/** They replace LOCATION_DRILLS under the explore mix. The id `list` stands for a list of any length. */
const EXPLORE_LOCATION_DRILLS = [
  [0.2, {}],
  [0.1, { region: 'id', location_level: 'store' }],
  [0.05, { store: 'id', location_level: 'store', other_stores: 'shown' }],
  [0.2, { store: 'list', other_stores: 'shown' }],
  [0.1, { store: 'list', location_level: 'store', other_stores: 'shown' }],
  [0.15, { 'attribute.format': 'id', 'attribute.banner': 'id' }],
  [0.05, { 'attribute.format': 'id', location_level: 'attribute.banner' }],
  [0.07, { store_group: 'test' }],
  [0.03, { store_group: ['test', 'control'] }],
  [0.05, { store_group: 'test', control: 'control' }],
];
/** They replace LOCATION_DRILLS under the managers mix. */
const MANAGER_LOCATION_DRILLS = [
  [0.8, { store: 'id', location_level: 'store' }],
  [0.2, { 'attribute.district': 'id', location_level: 'store' }],
];
const MAX_EXPLORE_DAYS = 366;
const MAX_SUPPLIER_WEEKS = 104;
const ROLES = ['store_manager', 'district_manager', 'analyst', 'analyst', 'supplier', 'wallboard'];
const [mix, viewCount] = process.argv.slice(2);
const isExploreMix = mix === 'explore';
const DRILLS_BY_MIX = {
  dashboard: LOCATION_DRILLS,
  explore: EXPLORE_LOCATION_DRILLS,
  managers: MANAGER_LOCATION_DRILLS,
};

let drawCount = 0;
const drawUniform = () => createHash('sha256').update(String(drawCount++)).digest().readUInt32LE() / 2 ** 32;
/** @type {<T>(values: T[]) => T} */
const drawElement = (values) => values[Math.floor(drawUniform() * values.length)];

/** @param {[number, ViewChanges][]} drills Probabilities, which add up to 1, and their view changes. */
function drawDrill(drills) {
  let remainder = drawUniform();
  for (const [probability, changes] of drills) {
    remainder -= probability;
    if (remainder < 0) return changes;
  }
  return {};
}

/**
 * Returns a range of log-uniform length, and any comparison. The offset of `previous` follows the length.
 * @param {Catalog} catalog
 */
function drawCustomPeriods(catalog) {
  const dayCount = Math.floor((MAX_EXPLORE_DAYS + 1) ** drawUniform());
  const compare = drawUniform() < 0.25 ? 'previous' : drawElement(CHOICES.compare);
  return { from: addDays(catalog.latestDay, -dayCount), to: addDays(catalog.latestDay, -1), compare };
}

/** @param {Catalog} catalog */
function drawSupplierPeriods(catalog) {
  const dayCount = 7 * Math.floor((MAX_SUPPLIER_WEEKS + 1) ** drawUniform());
  return { from: addDays(catalog.latestDay, -dayCount), to: addDays(catalog.latestDay, -1) };
}

/**
 * Returns the view changes of a viewer of the monday mix. They override the other draws.
 * @param {Catalog} catalog
 * @param {string} role
 */
function drawRoleChanges(catalog, role) {
  switch (role) {
    case 'store_manager':
      return { store: 'id', location_level: 'store', compare: 'both' };
    case 'district_manager':
      return { store: 'list', location_level: 'store' };
    case 'supplier': {
      const category = Array(drawElement([2, 3, 4, 5])).fill('id');
      return { department: '', category, product_level: 'category', ...drawSupplierPeriods(catalog) };
    }
    case 'wallboard':
      return { ...drawDrill(LOCATION_DRILLS.slice(0, 2)), range: drawElement(['today', 'week_to_date', 'last_week']) };
  }
  const compare = drawElement(drawElement([['364', 'both'], ['7', 'previous', 'none']]));
  if (drawUniform() < 0.5) return { ...drawDrill(LOCATION_DRILLS), compare };
  const locationDrill = drawUniform() < 0.3 ? { store: 'list', other_stores: 'shown' } : drawDrill(LOCATION_DRILLS);
  return { ...locationDrill, ...drawCustomPeriods(catalog), compare };
}

/**
 * @param {Catalog} catalog
 * @param {string | undefined} role
 */
function drawView(catalog, role) {
  const changes = {};
  for (const [name, [defaultValue, ...values]] of Object.entries(CHOICES)) {
    const isChanged = drawUniform() < (CHANGE_PROBABILITIES[name] ?? DEFAULT_CHANGE_PROBABILITY);
    if (isChanged) changes[name] = drawElement(values.filter((value) => value !== defaultValue));
  }
  for (const hierarchy of [LOCATIONS, PRODUCTS]) {
    if (drawUniform() < 0.4) changes[`${hierarchy.name}_level`] = drawElement(listLevels(catalog, hierarchy).slice(1));
  }
  const locationDrill = role ? {} : drawDrill(DRILLS_BY_MIX[mix]);
  let view = applyChanges('', { ...changes, ...locationDrill, ...drawDrill(PRODUCT_DRILLS) });
  if (role) view = applyChanges(view, drawRoleChanges(catalog, role));
  if (isExploreMix) view = applyChanges(view, drawCustomPeriods(catalog));
  for (const hierarchy of [LOCATIONS, PRODUCTS]) {
    if (drawUniform() >= DEFAULT_CHANGE_PROBABILITY) continue;
    const { columns } = resolveBoard(resolveView(parseView(view), catalog), catalog, hierarchy);
    view = applyChanges(view, { [`${hierarchy.name}_sort`]: drawElement(['', '-']) + drawElement(columns).id });
  }
  return view;
}

const catalog = indexCatalog(JSON.parse(readFileSync(0, 'utf8')));
const problemStoreIDs = Array(15).fill('id');
/** @type {Map<string, number>} */
const queryIndexes = new Map();
for (let index = 0; index < Number(viewCount); index++) {
  const role = mix === 'monday' ? ROLES[index % ROLES.length] : undefined;
  const view = index === 0 && mix === 'dashboard' ? '' : drawView(catalog, role);
  const queries = buildQueries(resolveView(parseView(view), catalog), catalog, problemStoreIDs);
  // The page orders shares by their amounts. The mix orders by the share, which reads every store, so that its
  // figures stay comparable across releases.
  for (const { name } of [LOCATIONS, PRODUCTS]) {
    const query = queries[name];
    if (view.match(`${name}_sort=-?share`) && query?.order_by && !query.order_by.includes('_change')) {
      query.order_by = query.order_by.replace(/(_low|_high)?$/, '_share_bp$1');
    }
  }
  // The dates are only in the queries, where they are moved.
  const undatedView = applyChanges(view, { from: '', to: '' });
  const line = { view: undatedView, new_queries: [], query_indexes: [] };
  if (role) Object.assign(line, { role, is_custom: view !== undatedView });
  for (const query of JSON.parse(encodeBatch(queries, catalog)).queries) {
    const text = JSON.stringify(query);
    if (!queryIndexes.has(text)) {
      queryIndexes.set(text, queryIndexes.size);
      line.new_queries.push(query);
    }
    line.query_indexes.push(queryIndexes.get(text));
  }
  console.log(JSON.stringify(line));
}
