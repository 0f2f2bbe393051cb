/** The search box. */

import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { ElementRef } from "../data/model";
import { prepareSearch, searchElements } from "../data/search";
import type { Store } from "../store";
import { growLimit, More } from "./lists";

const INITIAL_RESULT_COUNT = 12;

export function Search({ store }: { store: Store }) {
  const [query, setQuery] = useState("");
  const [hasFocus, setHasFocus] = useState(false);
  const [limit, setLimit] = useState(INITIAL_RESULT_COUNT);
  const [chosenIndex, setChosenIndex] = useState<number>();
  const [input, list] = [useRef<HTMLInputElement>(null), useRef<HTMLUListElement>(null)];
  const { model } = store;
  const { elements, exactCount } = useMemo(() => searchElements(model, query), [model, query]);
  useEffect(() => prepareSearch(model), [model]);
  const results = elements.slice(0, limit);
  // Enter must not guess among several exact matches.
  const activeIndex = chosenIndex ?? (exactCount > 1 ? -1 : 0);
  useLayoutEffect(
    () => void list.current?.querySelector("[aria-selected=true]")?.scrollIntoView({ block: "nearest" }),
    [activeIndex],
  );
  const search = (text: string) => {
    setQuery(text);
    setLimit(INITIAL_RESULT_COUNT);
    setChosenIndex(undefined);
  };
  const choose = (element?: ElementRef) => {
    if (!element) return;
    search("");
    input.current!.focus();
    store.reveal(element);
  };
  const handleKey = (event: KeyboardEvent) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && results.length) setChosenIndex((activeIndex + step + results.length) % results.length);
    else if (event.key === "Enter") choose(results[activeIndex]);
    else if (event.key === "Escape") search("");
    else return;
    event.preventDefault();
  };
  return (
    <div
      class="search"
      onFocusIn={() => setHasFocus(true)}
      onFocusOut={({ currentTarget, relatedTarget }) => setHasFocus(currentTarget.contains(relatedTarget as Node))}
    >
      <input
        ref={input}
        type="search"
        aria-label="Search"
        placeholder="Find a substation, bus, line or breaker"
        value={query}
        onInput={(event) => search(event.currentTarget.value)}
        onKeyDown={handleKey}
      />
      {hasFocus && query.trim() && (
        <ul ref={list} role="listbox" aria-label="Search results" onMouseDown={(event) => event.preventDefault()}>
          {exactCount > 1 && <li class="hint">{`${exactCount} elements have this name or ID. Which one?`}</li>}
          {results.map((element, index) => (
            <li role="option" aria-selected={index === activeIndex} onClick={() => choose(element)}>
              <span>{model.getName(element)}</span>
              <small>
                {element.kind === "substation" ? "Substation" : `${model.getKindName(element)} ${model.getId(element)}`}
              </small>
            </li>
          ))}
          {!results.length && <li class="hint">Nothing matches.</li>}
          {elements.length > limit && (
            <li class="hint">
              <More count={elements.length} shownCount={limit} onClick={() => setLimit(growLimit(limit))} />
            </li>
          )}
        </ul>
      )}
    </div>
  );
}
