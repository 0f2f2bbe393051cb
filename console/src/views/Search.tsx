/** The search box. */

import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { ApiError } from "../data/api";
import type { ElementRef } from "../data/model";
import { prepareSearch, searchElements } from "../data/search";
import { fetchSensors, findSensorElement } from "../data/sensors";
import type { Store } from "../store";
import { growLimit, More } from "./lists";
import { useLoaded } from "./loading";

const INITIAL_RESULT_COUNT = 12;
const MAX_SENSOR_ID_LENGTH = 256;

async function findSensor({ api, model }: Store, sensorId: string): Promise<ElementRef[]> {
  if (!sensorId || sensorId.length > MAX_SENSOR_ID_LENGTH) return [];
  try {
    const sensors = await fetchSensors(api, model, { sensor_id: sensorId });
    return sensors.flatMap((sensor) => findSensorElement(model, sensor) ?? []);
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) return [];
    throw error;
  }
}

export function Search({ store }: { store: Store }) {
  const [query, setQuery] = useState("");
  const [hasFocus, setHasFocus] = useState(false);
  const [limit, setLimit] = useState(INITIAL_RESULT_COUNT);
  const [chosenIndex, setChosenIndex] = useState<number>();
  const [input, list] = [useRef<HTMLInputElement>(null), useRef<HTMLUListElement>(null)];
  const { model } = store;
  const found = useMemo(() => searchElements(model, query), [model, query]);
  // The model has no sensor IDs, apart from those of breakers.
  const sensorId = found.exactCount ? "" : query.trim();
  const sensor = useLoaded(`${model.document.model_hash} ${sensorId}`, () => findSensor(store, sensorId));
  const { exactCount } = found;
  const elements = sensor.value?.length ? [...sensor.value, ...found.elements] : found.elements;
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
          {sensor.value?.length ? <li class="hint">{`The first is the element of the sensor ${sensorId}.`}</li> : null}
          {sensor.error && <li class="hint">{`The sensors could not be searched. ${sensor.error}`}</li>}
          {!results.length && !sensor.error && (
            <li class="hint">{sensor.value ? "Nothing matches." : "Searching the sensors…"}</li>
          )}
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
