// The measures, the names of their result columns, and number formats.

/** @type {Record<string, Measure>} */
export const MEASURES = {
  sales: { label: 'Sales', column: 'sales_cents', unit: 'money' },
  // Returns fall with sales, so a fall need not be an improvement.
  returns: { label: 'Returns', column: 'refund_cents', unit: 'money', isNeutral: true, hasReturns: true },
  net: { label: 'Net sales', column: 'net_cents', unit: 'money', hasReturns: true },
  footfall: { label: 'Footfall', column: 'footfall', unit: 'count', countsBaskets: true },
  basket: {
    label: 'Average basket',
    column: 'average_basket_cents',
    unit: 'money',
    countsBaskets: true,
    isRatio: true,
  },
  return_rate: {
    label: 'Return rate',
    column: 'return_rate_bp',
    unit: 'rate',
    isRatio: true,
    isNeutral: true,
    hasReturns: true,
  },
  units: { label: 'Units', column: 'units', unit: 'count' },
  price: { label: 'Unit price', column: 'unit_price_cents', unit: 'money', isRatio: true, isNeutral: true },
};

/**
 * The store-days in which a category had its own cell.
 * @type {Measure}
 */
export const OWN_DAYS = { label: 'Own days', column: 'own_cell_count', unit: 'count' };

/**
 * The share of its store-days in which a category had its own cell.
 * @type {Measure}
 */
export const OWN_RATE = { label: 'Own days', column: 'own_cell_rate_bp', unit: 'rate' };

/** @type {(field: Field, bound?: string) => string} */
export const getColumnName = ({ measure, statistic = '', comparison }, bound = '') =>
  measure.column + statistic + bound + (comparison?.suffix ?? '');

/** @param {Measure} measure Reports whether measure is 0 without any return, unlike net sales. */
export const countsOnlyReturns = (measure) => Boolean(measure.hasReturns) && measure !== MEASURES.net;

/**
 * Reports whether measure is 0 in row only so far. decodeResult sets the flag.
 * @type {(row: Row | undefined, measure: Measure) => boolean}
 */
export const isUnreleased = (row, measure) => Boolean(row?.has_only_unreleased_returns) && countsOnlyReturns(measure);

/**
 * Reports whether field compares returns that are on neither side, while the current one may still get some. The
 * refunds paid on an open day are compared only after its close.
 * @type {(row: Row, field: Field) => boolean}
 */
function comparesNoReturns(row, { measure, comparison }) {
  if (!comparison || !countsOnlyReturns(measure)) return false;
  /** @type {(measure: Measure, statistic: string, bound?: string) => number | null | undefined} */
  const readColumn = (measure, statistic, bound) => row[getColumnName({ measure, statistic, comparison }, bound)];
  /** @param {string} statistic */
  const isUnbounded = (statistic) => ['_low', '_high'].every((bound) => readColumn(measure, statistic, bound) === null);
  const hasReturns = ['_current_total', '_previous_total'].some((side) => readColumn(MEASURES.returns, side));
  return !hasReturns && ['_current_total', '_total_change'].some(isUnbounded);
}

/**
 * Reads a field of row. A bound that the query did not request equals the value.
 * @type {(row: Row, field: Field) => Figure}
 */
export function readFigure(row, field) {
  if (isUnreleased(row, field.measure) || comparesNoReturns(row, field)) return { value: null, low: null, high: null };
  const [value = null, low = value, high = value] = ['', '_low', '_high'].map(
    (bound) => row[getColumnName(field, bound)],
  );
  // An open day holds back most of its returns, but little of its sales.
  const lacksReturns = countsOnlyReturns(field.measure) && !field.comparison;
  const kind = field.comparison ? 'change' : field.statistic ? 'share' : 'value';
  return { value, low, high, hasMinorDoubt: Boolean(row[`has_minor_${kind}_doubt`]) && !lacksReturns };
}

/** @param {Figure} figure */
export const isBounded = ({ value, low, high }) => low !== value || high !== value;

/** @param {Figure} figure */
export const lacksBounds = ({ low, high }) => low === null && high === null;

/**
 * Returns the direction by which a ranking lists a change: the proven one or, without any bound, that of the value.
 * @param {Figure} figure
 */
export const getRankedSign = (figure) => (lacksBounds(figure) ? Math.sign(figure.value ?? 0) : getProvenSign(figure));

/**
 * Returns 1 or -1 if the bounds prove that a change is a rise or a fall, and otherwise 0.
 * @param {Figure} figure
 */
export const getProvenSign = ({ low, high }) => ((low ?? 0) > 0 ? 1 : Math.min(Math.sign(high ?? 0), 0));

/**
 * Returns the share of row's value that the total change leaves out, because the earlier period has no counterpart.
 * @type {(row: Row, measure: Measure, comparison: Comparison) => number}
 */
export function getUncomparedShare(row, measure, comparison) {
  const comparedValue = row[getColumnName({ measure, statistic: '_current_total', comparison })] ?? 0;
  const value = row[measure.column];
  return value ? Math.abs(1 - comparedValue / value) : 0;
}

/** @type {(digitCount: number, options?: Intl.NumberFormatOptions) => (value: number) => string} */
const createFormat = (digitCount, options) =>
  new Intl.NumberFormat('en-US', { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount, ...options })
    .format;

export const BASIS_POINTS = 10_000;
export const formatInteger = createFormat(0);
export const formatShare = createFormat(1, { style: 'percent' });
const formatSignedShare = createFormat(1, { style: 'percent', signDisplay: 'exceptZero' });
const formatShort = new Intl.NumberFormat('en-US', { notation: 'compact', maximumSignificantDigits: 3 }).format;
const formatRate = createFormat(2, { style: 'percent' });

const UNITS = {
  money: { divisor: 100, formatLong: createFormat(2), formatShort },
  count: { divisor: 1, formatLong: formatInteger, formatShort },
  rate: { divisor: BASIS_POINTS, formatLong: formatRate, formatShort: formatRate },
};

/** A headline amount of at least this many major units omits the minor ones. */
const MIN_ROUNDED_AMOUNT = 100_000;
const currencyFormats = { formatLong: createFormat(2), formatRounded: formatInteger };

/** @param {{ currency?: string, currency_decimals?: number }} catalog */
export function setCurrency({ currency, currency_decimals: digitCount = 2 }) {
  UNITS.money = { divisor: 10 ** digitCount, formatLong: createFormat(digitCount), formatShort };
  /** @type {Intl.NumberFormatOptions} */
  const options = currency ? { style: 'currency', currency, currencyDisplay: 'narrowSymbol' } : {};
  currencyFormats.formatLong = createFormat(digitCount, options);
  currencyFormats.formatRounded = createFormat(0, options);
}

/** @param {number} cents Formats a headline amount, with the chain's currency if the catalog states one. */
export function formatMoney(cents) {
  const amount = cents / UNITS.money.divisor;
  return (Math.abs(amount) < MIN_ROUNDED_AMOUNT ? currencyFormats.formatLong : currencyFormats.formatRounded)(amount);
}

/** @type {(value: number, measure: Measure) => string} */
export const formatExact = (value, { unit }) => UNITS[unit].formatLong(value / UNITS[unit].divisor);

/** @type {(value: number, measure: Measure) => string} */
export const formatCompact = (value, { unit }) => UNITS[unit].formatShort(value / UNITS[unit].divisor);

/** @type {(value: number, field: Field) => string} */
export function formatField(value, { measure, statistic = '' }) {
  if (statistic === '_share_bp') return formatShare(value / BASIS_POINTS);
  if (statistic.endsWith('_change_bp')) return formatSignedShare(value / BASIS_POINTS);
  if (statistic.endsWith('_change')) return (value > 0 ? '+' : '') + formatCompact(value, measure);
  return formatExact(value, measure);
}

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? '' : 's'}`;

/** @param {string} text */
export const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);
