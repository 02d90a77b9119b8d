// A sortable table of regions, stores or attribute values, or of departments or categories.

import {
  compileFilter,
  formatDimension,
  getName,
  LOCATIONS,
  listMemberIDs,
  pickDimensions,
  pickHierarchy,
  searchMembers,
} from './catalog.js';
import { EmptyState, Panel, SearchBox, Segments, StoreBadge } from './controls.js';
import { classifyAbsence, hasProblem, isExpected } from './coverage.js';
import { FigureTable, hasAmount, substituteProvenBound } from './figures.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import {
  BASIS_POINTS,
  capitalizeText,
  formatCount,
  formatExact,
  formatInteger,
  formatShare,
  getColumnName,
  getRankedSign,
  isBounded,
  lacksBounds,
  MEASURES,
  readFigure,
} from './measures.js';
import { listLevels, listOwnRateFields, MAX_SEARCH_MATCHES, resolveBoard } from './queries.js';
import { useStoppedCategories } from './stockouts.js';
import { explainUndefinedMeasure } from './view.js';
import { compileFoldingCheck, FoldingBadge, WholeWeeksOffer } from './weeks.js';

/** @type {Record<string, string>} */
const RANKS = { value: 'All', gain: 'Rising', loss: 'Falling' };
const STORE_LIMIT_FACTOR = 5;
/** A category near the privacy threshold gains and loses a few own days by chance. */
const MIN_OWN_RATE_CHANGE = BASIS_POINTS / 4;
const MAX_SHIFTED_CATEGORIES = 20;

/** @typedef {PanelProps & { hierarchy: Hierarchy, board: ReturnType<typeof resolveBoard> }} BoardProps */

/**
 * Filters the page by a member. A member above the child level also opens the child level.
 * @type {(props: BoardProps, level: string, id: string) => void}
 */
function selectMember({ hierarchy, board, scope, catalog, updateView }, level, id) {
  const { name, parent, child } = hierarchy;
  if (level === child && !board.searchText) {
    const selectedID = scope.filter[child]?.join() === id ? '' : id;
    const listsChain = hierarchy === LOCATIONS && Object.keys(pickHierarchy(board.filter, hierarchy)).length === 0;
    updateView({ [child]: selectedID, ...(listsChain && { other_stores: selectedID && 'shown' }) });
    return;
  }
  updateView({
    [child]: '',
    ...(level === child && { [parent]: catalog.members[child].get(id)?.[parent] ?? '' }),
    [level]: id,
    [`${name}_level`]: child,
    [`${name}_search`]: '',
  });
}

/**
 * Returns the stores behind each member that the board can list, whether or not it has a row.
 * @type {(props: BoardProps) => Map<string | undefined, StoreCoverage[]>}
 */
function groupStores({ hierarchy, board: { level, filter }, scope, catalog, stores, batchStores }) {
  const passesFilter = compileFilter(filter, hierarchy);
  if (hierarchy === LOCATIONS) {
    const entries = batchStores.filter((entry) => passesFilter(entry.store) && isExpected(entry, scope));
    return Map.groupBy(entries, ({ store }) => listMemberIDs(store, level)[0]);
  }
  const members = [...catalog.members[level].values()].filter(
    (member) => member.id !== 'unknown' && passesFilter(member),
  );
  return new Map(members.map(({ id }) => [id, stores]));
}

/** @type {(entries: StoreCoverage[], level: string) => Markup} */
function renderProblems(entries, level) {
  const problems = entries.filter(hasProblem);
  if (problems.length === 0) return null;
  if (level === 'store') return html`<${StoreBadge} entry=${problems[0]} />`;
  return html`<span class="badge behind">${formatInteger(problems.length)} incomplete</span>`;
}

/**
 * Returns why the board cannot show the measure, or an empty string.
 * @type {(scope: Scope, hierarchy: Hierarchy, level: string) => string}
 */
const explainUndefinedBoard = (scope, hierarchy, level) =>
  explainUndefinedMeasure(
    scope,
    hierarchy === LOCATIONS ? {} : { hasCategories: true, hasBaskets: level === 'category' },
  );

/**
 * Returns the rows of result in the order of the figures that the board prints. The aggregator puts a change that has
 * only a bound last.
 * @type {(result: Result, board: BoardProps['board']) => Result['rows']}
 */
export function sortAsShown({ rows }, { rank, sortColumn, isAscending }) {
  if (rank !== 'value' || !sortColumn.comparison) return rows;
  /** @param {{ row: Row }} entry */
  function getKey({ row }) {
    const { value } = substituteProvenBound(readFigure(row, sortColumn));
    return value === null ? Number.MAX_VALUE : value * (isAscending ? 1 : -1);
  }
  return rows.toSorted((a, b) => getKey(a) - getKey(b));
}

/** @type {(entries: StoreCoverage[] | undefined, comparison: Comparison) => boolean | undefined} */
const hasOnlyNewStores = (entries, { to }) => entries?.every(({ store }) => (store.opened ?? '') > to);

/**
 * Returns the query of the board's export. That computes the change of new stores from their compared value.
 * @type {(props: BoardProps) => Query | undefined}
 */
function buildExportQuery(props) {
  const { hierarchy, scope, results } = props;
  const query = results[hierarchy.name]?.query;
  if (!query || hierarchy !== LOCATIONS) return query;
  const groups = [...groupStores(props).values()];
  const columns = scope.comparisons
    .filter((comparison) => groups.some((entries) => hasOnlyNewStores(entries, comparison)))
    .map((comparison) => getColumnName({ measure: scope.measure, statistic: '_current_total', comparison }));
  return { ...query, columns: [...query.columns, ...columns] };
}

/**
 * Gives each row whose stores all opened after an earlier period its compared value as the amount of its change, as the
 * total has it. While a day is open, the aggregator leaves a side without cells unknown.
 * @type {(result: Result, storesByMember: ReturnType<typeof groupStores>, scope: Scope) => Result}
 */
function addNewStoreChanges(result, storesByMember, { measure, comparisons }) {
  const rows = result.rows.map(({ labels, row }) => {
    const changes = comparisons.flatMap((comparison) => {
      const [amount, current] = ['_total_change', '_current_total'].map((statistic) =>
        getColumnName({ measure, statistic, comparison }),
      );
      const isNew = hasOnlyNewStores(storesByMember.get(labels[0] ?? undefined), comparison);
      return isNew && row[amount] === null && result.total[amount] !== null ? [[amount, row[current] ?? null]] : [];
    });
    return { labels, row: changes.length > 0 ? { ...row, ...Object.fromEntries(changes) } : row };
  });
  return { ...result, rows };
}

/** @param {BoardProps} props */
function BoardTable(props) {
  const { hierarchy, board, scope, catalog, stores, updateView } = props;
  const { level, rank, sortColumn, searchText } = board;
  const result = props.results[hierarchy.name];
  const levelName = formatDimension(level);
  const isLocation = hierarchy === LOCATIONS;
  const noMatchText = `No ${levelName} matches${board.outsideCount > 0 ? ' within the filter' : ''}.`;
  const stoppedSales = useStoppedCategories(rank === 'loss' && !scope.measure.isNeutral ? result : undefined, catalog);
  if (!result) return html`<${EmptyState}>${noMatchText}<//>`;

  const storesByMember = groupStores(props);
  const shownResult = isLocation ? addNewStoreChanges(result, storesByMember, scope) : result;
  /** @type {Map<string | null | undefined, Row | undefined>} */
  const rows = new Map(sortAsShown(shownResult, board).map(({ labels, row }) => [labels[0], row]));
  // Any folded cell gives the catalog's own member "unknown" a row of bounds.
  const unknownRow = rows.get('unknown') ?? {};
  if (!isLocation && !board.columns.some((field) => readFigure(unknownRow, field).value)) rows.delete('unknown');
  const isTruncated = result.rows.length === result.query.limit;
  for (const id of isTruncated ? [] : storesByMember.keys()) rows.set(id, rows.get(id));
  const mayLackSales = level === 'category' ? compileFoldingCheck(result, scope.measure) : () => false;
  const sharedAbsence = classifyAbsence(stores, result);

  /** @type {(id: string, row?: Row) => import('./figures.js').TableItem} */
  function buildItem(id, row) {
    const entries = storesByMember.get(id) ?? [];
    const isSelected = scope.filter[level]?.includes(id) ?? false;
    const usualSales = stoppedSales.get(id);
    const header = html`<button data-id=${id} title=${id} aria-pressed=${isSelected}
      onClick=${() => selectMember(props, level, id)}>
      <span>${getName(catalog, level, id)}</span>${isLocation && renderProblems(entries, level)}
      ${mayLackSales(row) && html`<${FoldingBadge} />`}
      ${usualSales && html`<span class="badge behind">Stopped? Was ${formatExact(usualSales, MEASURES.sales)}</span>`}
    </button>`;
    const productAbsence =
      ['zero', 'moved', 'unverified'].includes(sharedAbsence) && rows.has(null) ? 'folded' : sharedAbsence;
    const getAbsence = () => (isLocation ? classifyAbsence(entries, result) : productAbsence);
    return { id, header, row, getAbsence, isSelected };
  }
  /** @param {(change: Figure, row: Row) => boolean} isListed */
  const listItems = (isListed) =>
    [...rows].flatMap(([id, row]) =>
      id && !stoppedSales.has(id) && isListed(readFigure(row ?? {}, sortColumn), row ?? {}) ? buildItem(id, row) : [],
    );
  /**
   * A percent change also lacks bounds if its base may be negative. Its amount then has some, and proves no direction.
   * @type {(change: Figure, row: Row) => number}
   */
  function getDirection(change, row) {
    const amount = readFigure(row, { ...sortColumn, statistic: '_total_change' });
    return lacksBounds(change) && !lacksBounds(amount) ? 0 : getRankedSign(change);
  }
  /** @param {Row} row A change between two folded sides has no bounds, since either can be negative. */
  const isFolded = (row) => !row[scope.measure.column] && hasAmount(row, scope.measure);
  const items = [
    ...[...stoppedSales.keys()].map((id) => buildItem(id, rows.get(id))),
    ...listItems((change, row) => rank === 'value' || getDirection(change, row) === (rank === 'gain' ? 1 : -1)),
  ];
  const uncertainItems = listItems(
    (change, row) => rank !== 'value' && (isBounded(change) || isFolded(row)) && !getDirection(change, row),
  );
  const tableProps = { scope, label: capitalizeText(levelName), columns: board.columns };
  const showMore = () => updateView({ store_limit: String(result.rows.length * STORE_LIMIT_FACTOR) });
  const moreButton = isTruncated && html`<button class="more" onClick=${showMore}>Show more stores</button>`;
  const uncertainTable =
    uncertainItems.length > 0 &&
    html`<details key="uncertain" class="uncertain">
      <summary>${formatInteger(uncertainItems.length)}${isTruncated && ' or more'} with no certain direction</summary>
      <${FigureTable} ...${tableProps} items=${uncertainItems} footerItems=${[]}>${moreButton}<//>
    </details>`;
  const listedCount = items.length + uncertainItems.length;
  const hiddenCount = searchText ? [...rows.keys()].filter(Boolean).length - listedCount : 0;
  const hiddenNote =
    hiddenCount > 0 &&
    html`<p class="note hidden-matches">
      "${RANKS[rank]}" hides ${formatCount(hiddenCount, 'search result')}.${' '}
      <button onClick=${() => updateView({ [`${hierarchy.name}_rank`]: '' })}>Show all</button>
    </p>`;
  if (items.length === 0) {
    const isCompared = uncertainTable || listItems((change) => change.value !== null || isBounded(change)).length > 0;
    const direction = `${uncertainTable ? 'certainly ' : ''}${rank === 'gain' ? 'rising' : 'falling'}`;
    const rankText = isCompared ? `is ${direction}` : 'can be compared';
    const condition = rank === 'value' ? 'matches' : `${rankText}, like for like`;
    return [hiddenNote || html`<${EmptyState}>No ${levelName} ${condition}.<//>`, uncertainTable];
  }

  const nullHeader = isLocation ? `No ${levelName}` : html`Folded<${HelpButton} topic="folded" />`;
  const footerItems = [
    { id: 'null', header: nullHeader, row: rows.get(null), getAbsence: () => sharedAbsence },
    {
      id: 'total',
      header: rank === 'value' ? 'Total' : 'Total of all',
      row: result.total,
      getAbsence: () => sharedAbsence,
    },
  ];
  const markedCount = items.filter(({ row }) => mayLackSales(row)).length;
  const markedText = markedCount === 1 ? 'One category' : `${formatInteger(markedCount)} categories`;
  /** @param {string} sort */
  const onSort = (sort) => updateView({ [`${hierarchy.name}_sort`]: sort, [`${hierarchy.name}_rank`]: '' });
  return html`${hiddenNote}<${FigureTable} ...${tableProps}
    isRanked=${rank !== 'value'} items=${items} footerItems=${footerItems.filter(({ row }) => row && !searchText)}
    order=${{ column: sortColumn, isAscending: board.isAscending, listsFallsFirst: rank === 'loss', onSort }}>
    ${items.length === result.query.limit && moreButton}
  <//>${uncertainTable}
  ${markedCount > 0 && html`<${WholeWeeksOffer} ...${props} subject=${markedText} />`}`;
}

/**
 * The categories that have no change because they have lost, or gained, their own cells, as in a stock-out.
 * @param {BoardProps & { sign: number }} props
 */
function ShiftedCategories({ hierarchy, board, scope, catalog, results, sign }) {
  const fields = listOwnRateFields(scope, board.level);
  if (fields.length === 0 || board.rank === (sign > 0 ? 'loss' : 'gain')) return null;
  const changeField = { measure: scope.measure, statistic: '_change_bp', comparison: scope.comparisons[0] };
  const shifts = (results[hierarchy.name]?.rows ?? []).flatMap(({ labels: [id], row }) => {
    const rates = fields.map((field) => readFigure(row, field).value ?? Number.NaN);
    const size = sign * (rates[1] - rates[0]);
    return id && size >= MIN_OWN_RATE_CHANGE && readFigure(row, changeField).value === null ? { id, rates, size } : [];
  });
  if (shifts.length === 0) return null;
  const texts = shifts
    .sort((a, b) => b.size - a.size)
    .slice(0, MAX_SHIFTED_CATEGORIES)
    .map(({ id, rates }) => {
      const shares = rates.map((rate) => formatShare(rate / BASIS_POINTS));
      return `${getName(catalog, board.level, id)} (${shares.join(' to ')})`;
    });
  const rest = shifts.length > texts.length ? ` and ${formatInteger(shifts.length - texts.length)} more` : '';
  return html`<p id=${sign > 0 ? 'gained-categories' : 'lost-categories'} class="note">
    <strong>Named on far ${sign > 0 ? 'more' : 'fewer'} store-days: </strong>
    ${texts.join(', ') + rest}<${HelpButton} topic="own_days" />
  </p>`;
}

/**
 * The regions or departments that match the search, above the matching stores or categories.
 * @param {BoardProps} props
 */
function ParentMatches(props) {
  const { hierarchy, board, scope, catalog, updateView } = props;
  const { parent } = hierarchy;
  const clearFilter = () =>
    updateView(Object.fromEntries(Object.keys(pickHierarchy(scope.filter, hierarchy)).map((name) => [name, ''])));
  const outsideNote = html`<span class="note">
      The filter hides ${formatCount(board.outsideCount, 'search result')}.
    </span>
    <button class="clear-filter" onClick=${clearFilter}>Clear the filter</button>`;
  /** @param {Member} member */
  const renderMember = ({ id, name }) => html`<button key=${id} data-parent=${id}
    onClick=${() => selectMember(props, parent, id)}>${capitalizeText(parent)}: ${name || id}</button>`;
  const isTruncated = (board.matchCount ?? 0) > MAX_SEARCH_MATCHES;
  return html`<div class="matches">
    ${searchMembers(catalog, parent, board.searchText).map(renderMember)}
    ${board.outsideCount > 0 && outsideNote}
    ${isTruncated && html`<span class="note">Only the first ${MAX_SEARCH_MATCHES} matches are listed.</span>`}
  </div>`;
}

/** @param {PanelProps & { hierarchy: Hierarchy }} props */
export function Leaderboard(props) {
  const { hierarchy, scope, view, catalog, results, updateView } = props;
  const { name, parent, child } = hierarchy;
  const board = resolveBoard(scope, catalog, hierarchy);
  const levels = listLevels(catalog, hierarchy).map((level) => [level, capitalizeText(formatDimension(level))]);
  const searchName = `${name}_search`;
  /** @param {string} level */
  const selectLevel = (level) => updateView({ [`${name}_level`]: level === parent ? '' : level, [searchName]: '' });
  const rankControl = html`<${Segments} label="Ranking" options=${RANKS} value=${board.rank}
    onChange=${(/** @type {string} */ rank) => updateView({ [`${name}_rank`]: rank })} />`;
  const canBeFolded = hierarchy !== LOCATIONS || scope.hasProductFilter;
  const foldingNote = html`<p class="note">
    A gray change with ≈ may come from folding alone, above all in a small row.<${HelpButton} topic="bounds" />
  </p>`;
  const otherStoresButton = html`<button id="other-stores"
    onClick=${() => updateView({ other_stores: 'shown', location_level: child })}>Compare with other stores</button>`;
  // The panel keeps its controls, since another level may have the measure.
  const notice = explainUndefinedBoard(scope, hierarchy, board.level);
  return html`<${Panel} id=${name} title=${`${scope.measure.label} by ${formatDimension(board.level)}`}
    filter=${pickDimensions(board.filter, (dimension) => dimension !== board.level)} catalog=${catalog}
    result=${results[name]} exportQuery=${notice ? null : buildExportQuery({ ...props, board })}>
    <div class="board-controls">
      <${Segments} label="Level" options=${Object.fromEntries(levels)} value=${board.level} onChange=${selectLevel} />
      ${scope.comparisons.length > 0 && rankControl}
      <${SearchBox} name=${searchName} label=${`Find a ${parent} or ${child}`} value=${view.options[searchName]}
        onSearch=${(/** @type {string} */ text) => updateView({ [searchName]: text }, searchName)} />
    </div>
    ${board.searchText && html`<${ParentMatches} ...${props} board=${board} />`}
    ${notice ? html`<${EmptyState}>${notice}<//>` : html`<${BoardTable} ...${props} board=${board} />`}
    ${board.hidesOtherStores && otherStoresButton}
    ${[-1, 1].map((sign) => html`<${ShiftedCategories} ...${props} board=${board} sign=${sign} />`)}
    ${canBeFolded && board.sortColumn.comparison && foldingNote}
  <//>`;
}
