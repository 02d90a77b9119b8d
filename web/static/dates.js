// Business dates are YYYY-MM-DD strings and local hours are YYYY-MM-DDTHH strings. Both sort as text.

const DAY_MS = 86_400_000;
const MONTHS = ['Jan', 'Feb', 'Mar', 'Apr', 'May', 'Jun', 'Jul', 'Aug', 'Sep', 'Oct', 'Nov', 'Dec'];
const WEEKDAYS = ['Sunday', 'Monday', 'Tuesday', 'Wednesday', 'Thursday', 'Friday', 'Saturday'];
export const HOURS = Array.from({ length: 24 }, (_, hour) => hour);

/** @type {(day: string, count: number) => string} */
export const addDays = (day, count) => new Date(Date.parse(day) + count * DAY_MS).toISOString().slice(0, 10);

/** @param {DayRange} range */
export const countDays = ({ from, to }) => (Date.parse(to) - Date.parse(from)) / DAY_MS + 1;

/** @param {DayRange} range */
export const listDays = (range) => Array.from({ length: countDays(range) }, (_, index) => addDays(range.from, index));

/** @type {(range: DayRange, day: string) => boolean} */
export const containsDay = ({ from, to }, day) => from <= day && day <= to;

/** @type {(a: DayRange, b: DayRange) => boolean} */
export const overlapsRange = (a, b) => a.from <= b.to && b.from <= a.to;

/** @type {(range: DayRange, dayCount: number) => DayRange} */
export const shiftRange = ({ from, to }, dayCount) => ({ from: addDays(from, dayCount), to: addDays(to, dayCount) });

/** @param {string} text */
export const isValidDay = (text) =>
  /^(19[7-9]|2[01]\d)\d-\d\d-\d\d$/.test(text) && !Number.isNaN(Date.parse(text)) && addDays(text, 0) === text;

/**
 * Returns the local hour at which a business day that starts at startHour has the clock hour.
 * @type {(day: string, hour: number, startHour?: number) => string}
 */
export const getBusinessHour = (day, hour, startHour = 0) =>
  `${hour < startHour ? addDays(day, 1) : day}T${String(hour).padStart(2, '0')}`;

/** @type {(day: string, store: Store) => number} */
export const getStartHour = (day, store) =>
  (store.calendar?.findLast(({ from }) => from <= day) ?? store).start_hour ?? 0;

/** @type {(day: string, store: Store) => string} */
export const getFirstHour = (day, store) => getBusinessHour(day, getStartHour(day, store));

/**
 * Returns the last local hour of a business day, which ends where the next one starts.
 * @type {(day: string, store: Store) => string}
 */
export function getLastHour(day, store) {
  const nextStartHour = getStartHour(store.calendar ? addDays(day, 1) : day, store); // addDays is slow.
  return getBusinessHour(day, (nextStartHour + 23) % 24, nextStartHour);
}

/** @type {Map<string, Intl.DateTimeFormat>} */
const localFormats = new Map();

/**
 * Returns the local hour in timeZone that contains an RFC 3339 instant.
 * @type {(instant: string, timeZone: string) => string}
 */
export function getLocalHour(instant, timeZone) {
  // The Swedish locale formats as "YYYY-MM-DD HH:MM".
  const format =
    localFormats.get(timeZone) ??
    new Intl.DateTimeFormat('sv-SE', { timeZone, dateStyle: 'short', timeStyle: 'short' });
  localFormats.set(timeZone, format);
  return format.format(Date.parse(instant)).replace(' ', 'T').slice(0, 13);
}

/** @param {string} day */
export const getWeekday = (day) => WEEKDAYS[new Date(day).getUTCDay()];

/** @param {string} day */
export const formatMonth = (day) => MONTHS[Number(day.slice(5, 7)) - 1];

/** @param {string} day Formatted as "7 Jan". */
export const formatMonthDay = (day) => `${Number(day.slice(8, 10))} ${formatMonth(day)}`;

/** @param {string} day Formatted as "Thu 7 Jan". */
export const formatShortDay = (day) => `${getWeekday(day).slice(0, 3)} ${formatMonthDay(day)}`;

/** @param {string} day Formatted as "Thu 7 Jan 2027". */
export const formatDay = (day) => `${formatShortDay(day)} ${day.slice(0, 4)}`;

/** @param {string} hour Formatted as "Thu 7 Jan 2027, 14:00". */
export const formatHour = (hour) => `${formatDay(hour.slice(0, 10))}, ${hour.slice(11)}:00`;

/** @param {DayRange} range */
export function formatRange({ from, to }) {
  if (from === to) return formatDay(to);
  const isOneYear = from.slice(0, 4) === to.slice(0, 4);
  return `${isOneYear ? formatShortDay(from) : formatDay(from)} to ${formatDay(to)}`;
}
