// The glossary. Popovers, unlike hover titles, work with a keyboard and a touch screen.

import { UNAVAILABLE_CAUSE } from './coverage.js';
import { html } from './html.js';

/** @type {(minShoppers: number) => Record<string, [string, string]>} */
const buildGlossary = (minShoppers) => ({
  status: [
    'Complete and partial',
    `Complete means that every selected store has sent everything for these dates. Otherwise the figures are partial:
    true as far as they go, and due to rise. The banner says why.`,
  ],
  folded: [
    'Folded',
    `A store names a category or an hour only if at least ${minShoppers} shoppers bought in it. Other sales are folded:
    they count in the store's total for the day, but without their category or hour. Whole weeks, such as
    "Last week", have far fewer sales without a category.`,
  ],
  bounds: [
    'The signs ≥, ≤ and ≈',
    `Folded sales may belong to this figure, so the true one is at least (≥), at most (≤) or on either side of (≈) the
    one shown. ≈ also marks a figure of which over 1% of the store-days are missing or unverified. A figure without a
    sign is exact, has bounds at most 2% apart, or has only the doubt that the banner states, such as an open day.
    "Show details" marks those too, and "Show bounds" prints the lowest and highest that a figure can be. A change has a
    color only if its direction is certain.`,
  ],
  change: [
    'Like for like and total change',
    `Like for like compares only the stores and hours that traded and reported in both periods. Total change also
    includes openings, closings and shut days. Both leave out, in both periods, the hours that a store has yet to send,
    its days before it began recording, and its days with lost or resent sales or a late posting of over 2% of the
    baskets.
    A card shows the first, and the second if it differs by a point. "Show details" adds the compared amounts.`,
  ],
  own_days: [
    'Own days',
    `The store-days on which a category had enough shoppers to be named. It has a change only if that is 80% of them in
    both periods, or little else can belong to it; otherwise it shows the least rise (≥) or fall (≤) that is certain.
    One that is named far less often than before has probably fallen, or run out of stock.`,
  ],
  year: ['A week and a year earlier', 'The same weekdays, 7 and 364 days earlier.'],
  returns: [
    'Returns by sale date or return date',
    `By sale date, a return lowers the day on which the item was sold, so recent days keep changing. By return date, it
    counts on the day of the refund, as at the till, but has no category or hour.`,
  ],
  ratios: [
    'Footfall and the ratios',
    `Footfall counts baskets. Average basket is sales divided by footfall, unit price is sales divided by units, and
    return rate is returns divided by sales.
    A department has no footfall, because one basket can hold several of its categories.`,
  ],
  unavailable: ['Unavailable', `Every figure leaves the store out. ${UNAVAILABLE_CAUSE}`],
  behind: ['Behind', 'The store is offline or slow. It keeps recording, and its sales appear when it reconnects.'],
  withholding: [
    'Day still open',
    'A store holds back a little of each day to protect privacy, and sends it when the day closes the next morning.',
  ],
  posted_late: ['Posted late', 'A few sales reached the store after their day had closed, and count on a later day.'],
  unverified: [
    'Unverified',
    `After a restart, a data loss, a first day or an import, a store cannot tell whether it has every receipt. Its
    figures are shown and compared, with ≈. They become exact when the operator sends the tills' daily totals, after
    resending the receipts if data was lost. The banner's list of stores has the days.`,
  ],
  replayed: [
    'Resent sales',
    `Sales that were resent after a data loss count in the store's total for the day, but without their hour or
    category. That would look like a fall, so comparisons leave the day out.`,
  ],
  estimate: [
    'Estimate',
    `Each store's sales of the category that are known only for the day are spread over the hours in which it was
    folded, in step with the store's other sales. It has only closed days, cannot show a stock-out in those hours, and
    is in no total or export.`,
  ],
  stock_outs: [
    'Probably out of stock',
    `The category has had fewer than ${minShoppers} shoppers in each hour since the time shown, far below the same hours
    of the 7 days before. The end of a promotion can look the same.`,
  ],
  explain: [
    'Why sales changed',
    `A category's sales are all baskets, times the share that hold the category (penetration), times its units in such a
    basket, times its price per unit. Each factor gets the part of the change that it caused, summed over the
    categories. Price also follows discounts, and the mix of items within a category.`,
  ],
  lift: ['Lift', 'How much more the test stores grew than the control stores, like for like.'],
});

/** @param {{ topic: string }} props */
export const HelpButton = ({ topic }) =>
  html`<button class="help" popovertarget=${`help-${topic}`} aria-label="Explain this">?</button>`;

/**
 * Keeps the focus on a popover's only control, since the page behind it is dimmed.
 * @param {KeyboardEvent} event
 */
const trapFocus = (event) => event.key === 'Tab' && event.preventDefault();

/** @param {{ catalog: Catalog }} props */
export function HelpPopovers({ catalog }) {
  const topics = Object.entries(buildGlossary(catalog.min_shoppers));
  /** @type {(id: string, entries: typeof topics) => Markup} */
  const renderPopover = (id, entries) => html`<aside key=${id} id=${id} class="card glossary" popover="auto"
    onKeyDown=${trapFocus}>
    <button class="plain" popovertarget=${id} autofocus>Close</button>
    <dl>${entries.map(([, [term, definition]]) => html`<dt>${term}</dt><dd>${definition}</dd>`)}</dl>
  </aside>`;
  return [renderPopover('help', topics), ...topics.map((topic) => renderPopover(`help-${topic[0]}`, [topic]))];
}
