// Test against control: the growth of the selected stores, relative to that of a store group.

import { compileFilter, formatFilter, getName, LOCATIONS, pickDimensions, pickHierarchy } from './catalog.js';
import { Alert, Panel } from './controls.js';
import { classifyAbsence, formatStoreNames, hasProblem, isExpected } from './coverage.js';
import { Absence, checkZero, FieldText, FigureText, hasAmount } from './figures.js';
import { HelpButton } from './help.js';
import { html } from './html.js';
import { BASIS_POINTS, formatCount, MEASURES, readFigure } from './measures.js';
import { awaitsReturns, getControlFilter } from './queries.js';
import { formatComparedShare } from './totals.js';

/**
 * Returns the ratio of two growth factors as a change. All three are in basis points. The export has the same formula
 * in internal/aggregator/export/lift.go, and the test checkLiftExport requires that both agree.
 * @type {(test: number | null, control: number | null) => number | null}
 */
function computeLift(test, control) {
  if (test === null || control === null || control <= -BASIS_POINTS || test < -BASIS_POINTS) return null;
  return ((BASIS_POINTS + test) / (BASIS_POINTS + control) - 1) * BASIS_POINTS;
}

/** @param {PanelProps} props */
function LiftTable({ results: { totals, control }, scope, catalog, stores, batchStores }) {
  const [comparison, second] = scope.comparisons;
  if (!comparison) return html`<${Alert}>Choose a period to compare with: lift is a difference in growth.<//>`;
  const controlFilter = getControlFilter(scope);
  const isControl = compileFilter(controlFilter, LOCATIONS);
  const overlapCount = stores.filter(({ store }) => isControl(store)).length;
  if (overlapCount > 0) {
    return html`<${Alert}>
      Choose the test stores above. The current selection shares ${formatCount(overlapCount, 'store')} with the control.
    <//>`;
  }
  const controlStores = batchStores.filter((entry) => isControl(entry.store) && isExpected(entry, scope));
  if (controlStores.length === 0) {
    return html`<${Alert}>No store of the control group matches the chosen filters on these dates.<//>`;
  }
  const sides = [
    { name: 'Test', result: totals, entries: stores, filter: scope.filter },
    { name: 'Control', result: control, entries: controlStores, filter: controlFilter },
  ];
  const showsBounds = scope.options.bounds === 'shown';

  /** @param {[string, Measure]} entry */
  function renderMeasure([name, measure]) {
    const field = { measure, statistic: '_change_bp', comparison };
    const [test, base] = sides.map(({ result }) => readFigure(result.total, field));
    const lift = {
      value: computeLift(test.value, base.value),
      low: computeLift(test.low, base.high),
      high: computeLift(test.high, base.low),
      hasMinorDoubt: test.hasMinorDoubt && base.hasMinorDoubt,
    };
    // Returns that are still arriving lower both changes alike, which cancels only in the lift.
    const hasChange = !measure.hasReturns || !awaitsReturns(scope, catalog);
    /** @type {(result: Result, entries: StoreCoverage[]) => Markup} */
    function renderValue(result, entries) {
      const reason =
        !hasAmount(result.total, MEASURES.sales) &&
        checkZero(classifyAbsence(entries, result), result.total, MEASURES.sales);
      if (reason) return html`<${Absence} reason=${reason} measure=${measure} />`;
      return html`<${FieldText} row=${result.total} field=${{ measure }} showsBounds=${showsBounds} />`;
    }
    const cells = sides.flatMap(({ result, entries }) => [
      renderValue(result, entries),
      html`<${FieldText} row=${hasChange ? result.total : {}} field=${field} showsBounds=${showsBounds} />`,
    ]);
    return html`<tr key=${name} data-id=${name}>
      <th scope="row">${measure.label}</th>
      ${cells.map((cell) => html`<td class="number">${cell}</td>`)}
      <td class="number lift"><${FigureText} figure=${lift} field=${field} showsBounds=${showsBounds} /></td>
    </tr>`;
  }
  /** @param {(typeof sides)[number]} side */
  function renderHeaders({ name, result, entries, filter }) {
    const share = formatComparedShare(result.total, comparison);
    const problemCount = entries.filter(hasProblem).length;
    const leftOut = entries.filter(({ leftOutSets }) => leftOutSets?.some((setName) => !setName.endsWith('_2')));
    return html`<th class="number">
        ${name}, ${formatCount(entries.length, 'store')}
        ${problemCount > 0 && html` <span class="badge behind">${problemCount} incomplete</span>`}
        <p class="note">${formatFilter(catalog, pickHierarchy(filter, LOCATIONS))}</p>
      </th>
      <th class="number">Like for like${share && html`<p class="note">on ${share} of sales</p>`}
        ${leftOut.length > 0 && html`<p class="note">without days of ${formatStoreNames(leftOut)}</p>`}
      </th>`;
  }
  return html`<div class="scroll"><table class="ruled">
    <thead><tr>
      <th>Change from ${comparison.label}</th>
      ${sides.map(renderHeaders)}
      <th class="number">Lift<${HelpButton} topic="lift" /></th>
    </tr></thead>
    <tbody>${Object.entries(MEASURES).map(renderMeasure)}</tbody>
  </table></div>
  ${second && html`<p class="note">For the lift from ${second.label}, choose "Compare with ${second.label}".</p>`}`;
}

/** @param {PanelProps} props */
export function LiftPanel(props) {
  const {
    results: { totals, control },
    scope,
    catalog,
  } = props;
  const { from, to, filter, compare_days, refund_basis } = totals.query;
  const exportQuery = {
    from,
    to,
    filter,
    compare_days,
    refund_basis,
    allow_partial: true,
    control: scope.options.control,
  };
  // The heading names only what applies to both sides.
  const sharedFilter = pickDimensions(getControlFilter(scope), (dimension) => dimension !== 'store_group');
  const title = `Lift over ${getName(catalog, 'store_group', scope.options.control)}`;
  return html`<${Panel} id="lift" title=${title} filter=${sharedFilter} catalog=${catalog}
    result=${control.status === 'complete' ? totals : control} exportQuery=${compare_days ? exportQuery : null}>
    <${LiftTable} ...${props} />
  <//>`;
}
