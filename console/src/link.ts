/** The address of the page describes its view, so that it can be shared. It never keeps a credential. */

import { showHistory } from "./data/history";
import type { ElementKind } from "./data/model";
import { showSimulation } from "./data/whatIf";
import { type Layer, LAYER_TITLES } from "./map/symbols";
import type { Store } from "./store";

const ELEMENT_KINDS: ElementKind[] = ["substation", "bus", "branch", "breaker", "area"];

function readFragment(): URLSearchParams {
  return new URLSearchParams(location.hash.slice(1));
}

/** Returns the credential of a sign-in link, and removes it from the address bar and the history. */
export function takeCredential(): string | undefined {
  const fields = readFragment();
  const credential = fields.get("token");
  if (credential === null) return undefined;
  fields.delete("token");
  history.replaceState(null, "", `#${fields}`);
  return credential;
}

export function updateLink({ picture, selection, model, layer, diagramSubstation, loading }: Store): void {
  if (!picture || loading) return;
  const fields = new URLSearchParams();
  const { mode, header } = picture;
  if (mode.kind === "history") {
    fields.set("version", String(mode.shownVersion));
    if (header.version !== mode.shownVersion) fields.set("known", String(header.version));
  }
  if (mode.kind === "simulation") fields.set("whatif", mode.simulation.job.id);
  if (layer !== "voltage") fields.set("layer", layer);
  if (selection) fields.set(selection.kind, model.getId(selection));
  if (diagramSubstation !== undefined) fields.set("diagram", String(diagramSubstation));
  if (`${fields}` !== location.hash.slice(1)) history.replaceState(null, "", `#${fields}`);
}

export function followLink(store: Store): void {
  const fields = readFragment();
  const { model } = store;
  const selection = ELEMENT_KINDS.map((kind) => fields.has(kind) && model.findElement(kind, fields.get(kind)!)).find(
    Boolean,
  );
  const layer = fields.get("layer") ?? "";
  store.update({
    layer: Object.hasOwn(LAYER_TITLES, layer) ? (layer as Layer) : "voltage",
    selection: selection || undefined,
    focus: selection ? [selection] : undefined,
    diagramSubstation: model.findElement("substation", fields.get("diagram") ?? "")?.index,
  });
  if (fields.has("version")) {
    const version = Number(fields.get("version"));
    store.update({ tab: "history" });
    showHistory(store, version, Number(fields.get("known") ?? version));
  } else if (fields.has("whatif")) {
    store.update({ tab: "whatif" });
    showSimulation(store, fields.get("whatif")!);
  } else {
    store.showLive();
  }
}
