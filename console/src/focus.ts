/** Keeps the keyboard's position when a render removes or disables the focused control. */

function isUsable(element: Element): boolean {
  return element.isConnected && !element.matches(":disabled") && !element.closest("[inert]");
}

/** Runs `render`. If that takes the focus away, it moves to the nearest container that remains. */
export function preserveFocus(render: () => void): void {
  const path: HTMLElement[] = [];
  for (let element = document.activeElement; element && element !== document.body; element = element.parentElement) {
    path.push(element as HTMLElement);
  }
  render();
  const [focused] = path;
  if (!focused || ![focused, document.body].includes(document.activeElement as HTMLElement)) return;
  const target = path.find(isUsable);
  if (!target || target === document.activeElement) return;
  if (target !== focused) target.tabIndex = -1;
  target.focus({ preventScroll: true });
}
