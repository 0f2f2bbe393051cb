/** Loads past states: the grid at the as-of time of one version, as known at that or a later version. */

import type { Store } from "../store";
import { parseUpdate } from "./update";

export async function fetchVersion(store: Store, version: number) {
  return parseUpdate(await store.api.request("GET", "/v1/encoded-state", { version }));
}

export function formatMicroseconds(timeUs: number): string {
  return new Date(Math.floor(timeUs / 1000)).toISOString().replace("Z", `${String(timeUs % 1000).padStart(3, "0")}Z`);
}

async function loadHistory(store: Store, shownVersion: number, knownVersion: number) {
  const shown = await fetchVersion(store, shownVersion);
  if (knownVersion === shownVersion) return { encoded: shown, mode: { kind: "history" as const, shownVersion } };
  const query = { time: formatMicroseconds(shown.header.as_of_us), known_at: knownVersion };
  const encoded = parseUpdate(await store.api.request("GET", "/v1/history/encoded-state", query));
  return { encoded, mode: { kind: "history" as const, shownVersion, baseline: shown } };
}

export function showHistory(store: Store, shownVersion: number, knownVersion = shownVersion): void {
  const description = knownVersion === shownVersion ? `Loading version ${shownVersion}` : "Estimating the past again";
  void store.showFixed(description, () => loadHistory(store, shownVersion, knownVersion));
}

/** Shows the version that operators saw at `timeMs`. */
export function showTime(store: Store, timeMs: number): void {
  void store.showFixed("Finding the version", async () => {
    const time = new Date(timeMs).toISOString();
    const { version } = await store.api.getJson<{ version: number }>("/v1/history/version", { time });
    return loadHistory(store, version, version);
  });
}
