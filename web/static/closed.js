// An open day leaves a range without bounds. This line gives the figures of the range's other days.

import { SLOW_REFRESH_INTERVAL_MS, useResource } from './api.js';
import { addDays, formatRange } from './dates.js';
import { FieldText } from './figures.js';
import { html } from './html.js';
import { getColumnName, lacksBounds, MEASURES, readFigure } from './measures.js';

const NO_BOUNDS_NOTE = ' One of these days is open, missing or unverified in some store.';

/**
 * Loads the fields of the totals up to the day to, if isNeeded. total is set once they have arrived.
 * @param {PanelProps} props
 * @param {{ fields: Field[], to: string, isNeeded: boolean }} options
 */
function useTotalThrough({ results: { totals }, scope }, { fields, to, isNeeded }) {
  const columns = fields.flatMap((field) => ['', '_low', '_high'].map((bound) => getColumnName(field, bound)));
  const path = isNeeded && to >= scope.from ? 'v1/query' : '';
  /** @type {ReturnType<typeof useResource<{ total: Row }>>} */
  const { data, error } = useResource(
    path,
    JSON.stringify({ ...totals.query, to, columns, also_compare_days: undefined }),
    scope.options.live === 'on' ? SLOW_REFRESH_INTERVAL_MS : 0,
  );
  const isUnbounded = Boolean(data && lacksBounds(readFigure(data.total, fields[0])));
  return { to, total: data?.total, isUnbounded, isLoading: Boolean(path) && !data && !error };
}

/** @param {PanelProps} props */
export function ClosedDays(props) {
  const { results, scope, catalog, updateView } = props;
  const measure = MEASURES.sales;
  const changes = scope.comparisons.slice(0, 1).map((comparison) => ({ measure, statistic: '_change_bp', comparison }));
  const fields = [{ measure }, ...changes];
  const today = catalog.ranges.today.to;
  const isNeeded = scope.to >= today && results.totals.status === 'partial';
  const latest = useTotalThrough(props, { fields, to: addDays(today, -1), isNeeded });
  // Yesterday is still open in the early morning, or a store has yet to send it.
  const earlier = useTotalThrough(props, { fields, to: addDays(today, -2), isNeeded: latest.isUnbounded });
  const hasNoBounds = latest.isUnbounded && (earlier.isUnbounded || earlier.to < scope.from);
  const { to, total } = latest.isUnbounded && !hasNoBounds ? earlier : latest;
  // The placeholder has the line's height, so that the panels do not move under the pointer when it arrives.
  if (latest.isLoading || earlier.isLoading) return html`<p class="closed-days-placeholder" aria-busy="true" />`;
  if (!total || (hasNoBounds && !total.sales_cents)) return null;
  const [sales, change] = fields.map((field) => html`<${FieldText} row=${total} field=${field} showsBounds />`);
  const changeText = change && [', like for like ', change];
  return html`<p id="closed-days" class="note">
    <span>
      <strong>${hasNoBounds ? 'Days before today' : 'Closed days'}, ${formatRange({ from: scope.from, to })}:</strong>
      ${' '}sales ${sales}${changeText}.${hasNoBounds && NO_BOUNDS_NOTE}
    </span>
    <button onClick=${() => updateView({ from: scope.from, to })}>Show only these days</button>
  </p>`;
}
