/** Lists that start short and open on request, and that hold still under the pointer. */

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Ranking } from "../data/messages";
import { formatCount } from "../format";
import type { Store } from "../store";

const MIN_GROWTH = 100;
/** A pointer that has rested for this long is not about to click. */
const HOLD_DURATION_MS = 1500;

export function growLimit(limit: number): number {
  return limit + Math.max(limit, MIN_GROWTH);
}

export function More({
  count,
  shownCount,
  suffix = "",
  onClick,
}: {
  count: number;
  shownCount: number;
  suffix?: string;
  onClick(): void;
}) {
  if (count <= shownCount) return null;
  return (
    <button
      type="button"
      class="link more"
      onClick={onClick}
    >{`and ${formatCount(count - shownCount)} more${suffix}`}</button>
  );
}

/** Continues a list that the decoder thread has truncated. */
export function MoreRanked({ store, ranking }: { store: Store; ranking: Ranking<unknown> }) {
  const grow = () => store.update({ listLength: growLimit(store.listLength) });
  return <More count={ranking.count} shownCount={ranking.items.length} onClick={grow} />;
}

interface ListProps<T> {
  items: T[];
  /** The number of items that are shown at first. */
  limit: number;
  children(item: T): ComponentChildren;
}

export function List<T>({ items, limit: initialLimit, children }: ListProps<T>) {
  const [limit, setLimit] = useState(initialLimit);
  return (
    <>
      {items.slice(0, limit).map(children)}
      <More count={items.length} shownCount={limit} onClick={() => setLimit(growLimit(limit))} />
    </>
  );
}

/**
 * Keeps the positions of `items` while the pointer moves on them, so that a row cannot move away from a click. Items
 * that enter meanwhile follow the held ones, under a notice, and one that leaves keeps its space. If another button
 * moves under a resting pointer, the next click has no effect.
 */
export function HeldOrder<T>(props: {
  items: T[];
  getKey(item: T): string | number;
  children(item: T): ComponentChildren;
}) {
  const { items, getKey, children } = props;
  const [isHeld, setIsHeld] = useState(false);
  const list = useRef<HTMLDivElement>(null);
  /** In the displayed order. */
  const heights = useRef(new Map<string | number, number>()).current;
  const aim = useRef<{ x: number; y: number; button: Element | null } | undefined>(undefined);
  const enteredKeys = useRef(new Set<string | number>()).current;
  const releaseTimer = useRef(0);
  const itemsByKey = new Map(items.map((item) => [getKey(item), item]));
  if (!isHeld) for (const held of [heights, enteredKeys]) held.clear();
  for (const key of itemsByKey.keys()) {
    if (heights.has(key)) continue;
    heights.set(key, 0);
    if (isHeld) enteredKeys.add(key);
  }
  const keys = [...heights.keys()];
  const isReordered = keys.filter((key) => itemsByKey.has(key)).some((key, index) => key !== getKey(items[index]));
  useLayoutEffect(() => {
    if (!isHeld) return;
    keys.forEach((key, index) => heights.set(key, list.current!.children[index + 1].getBoundingClientRect().height));
  });
  const hold = () => {
    clearTimeout(releaseTimer.current);
    releaseTimer.current = window.setTimeout(() => setIsHeld(false), HOLD_DURATION_MS);
    setIsHeld(true);
  };
  const findButton = ({ target }: Event) => (target as Element).closest("button");
  const recordAim = (event: PointerEvent) => {
    const { clientX: x, clientY: y } = event;
    if (x === aim.current?.x && y === aim.current.y) return;
    aim.current = { x, y, button: findButton(event) };
    hold();
  };
  const checkAim = (event: MouseEvent) => {
    const isKeyboard = event.detail === 0;
    if (isKeyboard || !aim.current || aim.current.button === findButton(event)) return;
    event.stopPropagation();
    event.preventDefault();
    aim.current = undefined;
  };
  return (
    <div
      ref={list}
      onPointerLeave={() => {
        aim.current = undefined;
        setIsHeld(false);
      }}
      onPointerMove={recordAim}
      onPointerDown={recordAim}
      onWheel={() => (aim.current = undefined)}
      onClickCapture={checkAim}
    >
      <div class="held-order">
        {isReordered && (
          <span role="status">{`${enteredKeys.size ? `${enteredKeys.size} new at the end` : "Out of order"} until the pointer rests`}</span>
        )}
      </div>
      {keys.map((key) => (
        <div key={key} style={{ height: itemsByKey.has(key) ? undefined : `${heights.get(key)}px` }}>
          {itemsByKey.has(key) && children(itemsByKey.get(key)!)}
        </div>
      ))}
    </div>
  );
}
