/** Fetches past states: the grid at an event time, as known at a version. */

import type { Api } from "./api";
import { type EncodedVersion, parseUpdate } from "./update";

export function formatMicroseconds(timeUs: number): string {
  return new Date(Math.floor(timeUs / 1000)).toISOString().replace("Z", `${String(timeUs % 1000).padStart(3, "0")}Z`);
}

export async function fetchVersion(api: Api, version: number): Promise<EncodedVersion> {
  return parseUpdate(await api.request("GET", "/v1/encoded-state", { version }));
}

export async function fetchPastState(api: Api, timeUs: number, knownVersion: number): Promise<EncodedVersion> {
  const query = { time: formatMicroseconds(timeUs), known_at: knownVersion };
  return parseUpdate(await api.request("GET", "/v1/history/encoded-state", query));
}
