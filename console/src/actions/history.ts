/** Replaces the live picture with the grid at the as-of time of one version, as known at that or a later version. */

import { type Api, ApiError } from "../data/api";
import { fetchPastState, fetchVersion } from "../data/history";
import { formatDateTime } from "../format";
import type { Source, Store } from "../store";

async function loadHistory(
  api: Api,
  shownVersion: number,
  knownVersion: number,
  requestedTimeMs?: number,
): Promise<Source> {
  const shown = await fetchVersion(api, shownVersion);
  if (knownVersion === shownVersion)
    return { encoded: shown, mode: { kind: "history", shownVersion, requestedTimeMs } };
  const { as_of_us } = shown.header;
  const [encoded, control] = await Promise.all([
    fetchPastState(api, as_of_us, knownVersion),
    // At the as-of time itself, the answer would be the published version.
    fetchPastState(api, as_of_us - 1, shownVersion),
  ]);
  return { encoded, mode: { kind: "history", shownVersion, baseline: { shown, control }, requestedTimeMs } };
}

export function showHistory(store: Store, shownVersion: number, knownVersion = shownVersion): void {
  const description = knownVersion === shownVersion ? `Loading version ${shownVersion}` : "Estimating the past again";
  void store.showFixed(description, () => loadHistory(store.api, shownVersion, knownVersion));
}

/** Shows the version that operators saw at `timeMs`, or its revision as known at a later `knownVersion`. */
export function showTime(store: Store, timeMs: number, knownVersion = 0): void {
  void store.showFixed("Finding the version", async () => {
    if (!(timeMs > 0 && timeMs < Date.UTC(10_000))) throw new Error("Enter a date and a time after 1970.");
    const { version } = await store.api
      .getJson<{ version: number }>("/v1/history/version", { time: new Date(timeMs).toISOString() })
      .catch((error: Error) => {
        const problems: Record<number, string> = { 400: "is in the future", 404: "is before the first version" };
        const problem = error instanceof ApiError && problems[error.status];
        throw problem ? new Error(`${formatDateTime(timeMs)} ${problem}. The view has not changed.`) : error;
      });
    return loadHistory(store.api, version, Math.max(version, knownVersion), timeMs);
  });
}
