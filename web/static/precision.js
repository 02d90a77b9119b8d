// The API rounds shares and changes to basis points. Rounding those again, to the tenth of a percent that the page
// prints, would be wrong for one figure in twenty. So the page also requests their operands, and divides them itself.

import { BASIS_POINTS } from './measures.js';

const CHANGE_COLUMN = /^(.+?)(_total)?_change_bp(_2)?$/;
const SHARE_SUFFIX = '_share_bp';
/** @type {Record<string, string[]>} The dividend and the divisor of each ratio. */
const RATIOS = {
  average_basket_cents: ['sales_cents', 'footfall'],
  return_rate_bp: ['refund_cents', 'sales_cents'],
  unit_price_cents: ['sales_cents', 'units'],
};

/**
 * Returns the columns of the current and the previous side of a relative change, or no side for another column.
 * @type {(column: string) => string[][]}
 */
function listSides(column) {
  const [, measure, total = '', suffix = ''] = column.match(CHANGE_COLUMN) ?? [];
  const sides = measure ? ['_current', '_previous'] : [];
  return sides.map((side) => (RATIOS[measure] ?? [measure]).map((operand) => operand + side + total + suffix));
}

/** @type {(query: Query) => Query} */
export const addOperandColumns = (query) => ({
  ...query,
  columns: [...new Set([...query.columns, ...query.columns.flatMap(listSides).flat()])],
});

/**
 * Returns a function that replaces the rounded shares and changes among columns in a row. A null stays null.
 * @type {(columns: string[], total: Row) => (row: Row) => Row}
 */
export function compileRefinement(columns, total) {
  /** @type {(row: Row, side: string[]) => number} */
  const readSide = (row, [dividend, divisor]) => (row[dividend] ?? Number.NaN) / (divisor ? (row[divisor] ?? 0) : 1);
  const refinements = columns.flatMap((column) => {
    const [current, previous] = listSides(column);
    const value = [column.replace(SHARE_SUFFIX, '')];
    if (!current && !column.endsWith(SHARE_SUFFIX)) return [];
    /** @param {Row} row */
    const computeRatio = (row) =>
      current ? readSide(row, current) / readSide(row, previous) - 1 : readSide(row, value) / readSide(total, value);
    return { column, computeRatio, bounds: ['_low', '_high'].map((bound) => column.replace(/(_2)?$/, `${bound}$1`)) };
  });
  return (row) => {
    for (const { column, computeRatio, bounds } of refinements) {
      const [rounded, exact] = [row[column], computeRatio(row) * BASIS_POINTS];
      if (typeof rounded !== 'number' || !Number.isFinite(exact)) continue;
      // A bound that equals the value marks it as exact.
      for (const name of [column, ...bounds].filter((name) => row[name] === rounded)) row[name] = exact;
    }
    return row;
  };
}
