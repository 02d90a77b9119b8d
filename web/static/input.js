// Rules for the pointer and the keyboard that hold on the whole page.

/** A quick second click on these controls is a second action. */
const REPEATABLE_CONTROLS = '.stepper, thead, label, input, select, textarea';

/** Makes a double click one action. Its first click can replace what is under the pointer, or toggle it. */
export function suppressRepeatedClicks() {
  /** @param {MouseEvent} event */
  function handleClick(event) {
    if (event.detail < 2 || /** @type {Element} */ (event.target).closest(REPEATABLE_CONTROLS)) return;
    event.stopPropagation();
    event.preventDefault();
  }
  addEventListener('click', handleClick, { capture: true });
}

/** Moves the focus from an element that a render removes or disables to its nearest ancestor that has a tabindex. */
export function preserveFocus() {
  /** @type {HTMLElement[]} The last focused element, and then its ancestors. */
  let path = [];
  addEventListener('focusin', (event) => {
    path = event.composedPath().filter((target) => target instanceof HTMLElement);
  });
  new MutationObserver(() => {
    if (!path[0] || (path[0].isConnected && !path[0].matches(':disabled'))) return;
    path.find((element) => element.isConnected && element.hasAttribute('tabindex'))?.focus({ preventScroll: true });
  }).observe(document.body, { subtree: true, childList: true, attributeFilter: ['disabled'] });
}

/** Reports whether a key belongs to a field, a menu or a help dialog, and so is no shortcut. */
export const isKeyboardCaptured = () =>
  Boolean(document.querySelector(':is(input, select):focus, .menu > .card, :popover-open'));
