/** Lists that start short and open on request, and that hold still under the pointer. */

import type { ComponentChildren } from "preact";
import { useRef, useState } from "preact/hooks";
import type { Ranking } from "../data/messages";
import { formatCount } from "../format";
import type { Store } from "../store";

const MIN_GROWTH = 100;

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
 * Keeps the order of `items` while the pointer is on them, so that a row cannot move away from a click. Items that
 * enter meanwhile are never left out: they follow the held ones.
 */
export function HeldOrder<T>(props: {
  items: T[];
  getKey(item: T): string | number;
  children(item: T): ComponentChildren;
}) {
  const { items, getKey, children } = props;
  const [isHeld, setIsHeld] = useState(false);
  const ranks = useRef(new Map<string | number, number>());
  if (!isHeld) ranks.current.clear();
  for (const key of items.map(getKey)) if (!ranks.current.has(key)) ranks.current.set(key, ranks.current.size);
  const ordered = items.toSorted((left, right) => ranks.current.get(getKey(left))! - ranks.current.get(getKey(right))!);
  return (
    <div onPointerEnter={() => setIsHeld(true)} onPointerLeave={() => setIsHeld(false)}>
      {ordered.map(children)}
    </div>
  );
}
