/** Replaces the live picture with the grid as one version showed it, or at a past time as known at a later version. */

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
  let timeUs = shown.header.as_of_us;
  if (requestedTimeMs !== undefined) {
    // The version that was shown may be much older than the requested time, and the known one may be too.
    const known = await api.getJson<{ as_of: string }>(`/v1/versions/${knownVersion}`);
    timeUs = 1000 * Math.min(requestedTimeMs, Date.parse(known.as_of));
  }
  // What happened between the shown version's as-of time and `timeUs` is no revision of that version.
  const [encoded, revision] = await Promise.all([
    fetchPastState(api, timeUs, knownVersion),
    timeUs === shown.header.as_of_us ? undefined : fetchPastState(api, shown.header.as_of_us, knownVersion),
  ]);
  return { encoded, mode: { kind: "history", shownVersion, baseline: shown, revision, requestedTimeMs } };
}

export function showHistory(store: Store, shownVersion: number, knownVersion = shownVersion, timeMs?: number): void {
  const description = knownVersion === shownVersion ? `Loading version ${shownVersion}` : "Estimating the past again";
  void store.showFixed(description, () => loadHistory(store.api, shownVersion, knownVersion, timeMs), timeMs);
}

/** Shows the version that operators saw at `timeMs`, or the grid at that time as known at a later `knownVersion`. */
export function showTime(store: Store, timeMs: number, knownVersion = 0): void {
  const { api } = store;
  void store.showFixed(
    "Finding the version",
    async () => {
      if (!(timeMs > 0 && timeMs < Date.UTC(10_000))) throw new Error("Enter a date and a time after 1970.");
      const { version } = await api
        .getJson<{ version: number }>("/v1/history/version", { time: new Date(timeMs).toISOString() })
        .catch((error: Error) => {
          const problems: Record<number, string> = { 400: "is in the future", 404: "is before the first version" };
          const problem = error instanceof ApiError && problems[error.status];
          throw problem ? new Error(`${formatDateTime(timeMs)} ${problem}. The view has not changed.`) : error;
        });
      return loadHistory(api, version, Math.max(version, knownVersion), timeMs);
    },
    timeMs,
  );
}
