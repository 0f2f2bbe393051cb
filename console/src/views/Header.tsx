/** The bar and banners that say whether to trust the screen. */

import { useMemo, useState } from "preact/hooks";
import { closeSession } from "../data/api";
import type { ElementRef } from "../data/model";
import { formatClock, formatCount, formatDateTime, formatDuration } from "../format";
import type { Store } from "../store";
import type { ViewProps } from "./common";

const MAX_SEARCH_RESULTS = 12;
const MAX_NAMED_AREAS = 12;

export function getStatus(store: Store): "connecting" | "live" | "stale" | "history" | "simulation" {
  return store.isStale ? "stale" : (store.picture?.mode.kind ?? "connecting");
}

const STATUS_TEXTS = {
  connecting: "○ NO DATA",
  live: "● LIVE",
  stale: "⚠ STALE",
  history: "◀◀ HISTORY",
  simulation: "◆ SIMULATION",
};

function Field({ name, value, isAbnormal }: { name: string; value: string; isAbnormal?: boolean }) {
  return (
    <div class={isAbnormal ? "field abnormal" : "field"}>
      <span>{name}</span>
      <output aria-label={name} aria-live="off">
        {value}
      </output>
    </div>
  );
}

function Search({ store }: { store: Store }) {
  const [query, setQuery] = useState("");
  const [activeIndex, setActiveIndex] = useState(0);
  const { model } = store;
  const results = useMemo(() => model.search(query, MAX_SEARCH_RESULTS), [query]);
  const choose = (element?: ElementRef) => {
    if (!element) return;
    setQuery("");
    store.reveal(element);
  };
  const handleKey = (event: KeyboardEvent) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && results.length) setActiveIndex((activeIndex + step + results.length) % results.length);
    else if (event.key === "Enter") choose(results[activeIndex]);
    else if (event.key === "Escape") setQuery("");
    else return;
    event.preventDefault();
  };
  return (
    <div class="search">
      <input
        type="search"
        aria-label="Search"
        placeholder="Find a substation, bus, line or breaker"
        value={query}
        onInput={(event) => {
          setQuery(event.currentTarget.value);
          setActiveIndex(0);
        }}
        onKeyDown={handleKey}
      />
      {query.trim() && (
        <ul role="listbox" aria-label="Search results">
          {results.map((element, index) => (
            <li role="option" aria-selected={index === activeIndex} onClick={() => choose(element)}>
              <span>{model.getName(element)}</span>
              <small>{element.kind === "substation" ? "substation" : `${element.kind} ${model.getId(element)}`}</small>
            </li>
          ))}
          {!results.length && <li>Nothing matches.</li>}
        </ul>
      )}
    </div>
  );
}

export function Header({ store }: { store: Store }) {
  const { picture, model, api } = store;
  const status = getStatus(store);
  const staleCount = store.isStale ? model.areaCount : (picture?.header.stale_areas.length ?? 0);
  const asOfMs = (picture?.header.as_of_us ?? 0) / 1000;
  return (
    <header>
      <h1>gridtwin</h1>
      <output class="status" aria-label="Status">
        {STATUS_TEXTS[status]}
      </output>
      {picture && <Field name="Version" value={String(picture.header.version)} />}
      {picture?.mode.kind === "live" && (
        <>
          <Field name="As of" value={`${formatClock(asOfMs, 1)} UTC`} />
          <Field name="Age" value={formatDuration(store.ageS)} isAbnormal={store.isStale} />
          <Field
            name="Areas"
            value={`${formatCount(staleCount || model.areaCount)} of ${model.areaCount} ${staleCount ? "stale" : "current"}`}
            isAbnormal={staleCount > 0}
          />
        </>
      )}
      {picture && picture.mode.kind !== "live" && <Field name="As of" value={formatDateTime(asOfMs, 1)} />}
      <Search store={store} />
      <div class="field user">
        <span>{api.session.role}</span>
        <span title={api.session.name}>{api.session.name}</span>
      </div>
      <button type="button" onClick={() => closeSession().finally(() => location.reload())}>
        Sign out
      </button>
    </header>
  );
}

function ModeBanner({ store, picture: { mode, header } }: ViewProps) {
  const asOf = formatDateTime(header.as_of_us / 1000);
  if (mode.kind !== "live") {
    const knowledge =
      mode.kind === "history" && mode.shownVersion !== header.version
        ? `revised with what was known at version ${header.version}`
        : `as operators saw it in version ${header.version}`;
    return (
      <div class={`banner ${mode.kind}`} role="status">
        <strong>{mode.kind === "history" ? "HISTORY, NOT LIVE" : "SIMULATION, NOT LIVE"}</strong>
        <span>
          {mode.kind === "history"
            ? `The grid at ${asOf}, ${knowledge}.`
            : `Simulated outages are drawn over version ${header.version} of ${asOf}. Values are from before them.`}
        </span>
        <button type="button" onClick={() => store.showLive()}>
          Return to live
        </button>
      </div>
    );
  }
  if (store.isStale) {
    return (
      <div class="banner stale" role="alert">
        <strong>⚠ STALE</strong>
        <span>{`This picture cannot be confirmed as current. It shows ${asOf}. Do not switch on it.`}</span>
      </div>
    );
  }
  const areas = header.stale_areas;
  if (!areas.length) return null;
  const names = areas.slice(0, MAX_NAMED_AREAS).join(", ") + (areas.length > MAX_NAMED_AREAS ? ", …" : "");
  return (
    <div class="banner partly-stale" role="alert">
      <strong>{`⚠ ${areas.length} STALE ${areas.length > 1 ? "AREAS" : "AREA"}`}</strong>
      <span>{`No current telemetry for area ${names}. The other areas are current.`}</span>
      <button type="button" onClick={() => store.update({ tab: "areas" })}>
        Show areas
      </button>
    </div>
  );
}

export function Banners({ store }: { store: Store }) {
  return (
    <div class="banners">
      {store.picture && <ModeBanner store={store} picture={store.picture} />}
      {store.loading && <div class="banner" role="status">{`${store.loading}…`}</div>}
      {store.error && (
        <div class="banner failure" role="alert">
          <span>{store.error}</span>
          <button type="button" onClick={() => store.update({ error: undefined })}>
            Dismiss
          </button>
        </div>
      )}
    </div>
  );
}
