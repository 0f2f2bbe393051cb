/** The address of the page describes its view, so that it can be shared and Back works. It never keeps a credential. */

import { showHistory } from "./actions/history";
import { showSimulation, showStep } from "./actions/whatIf";
import type { ElementKind, ElementRef, GridModel } from "./data/model";
import { type Layer, LAYER_TITLES } from "./map/symbols";
import { type Store, type Tab, TAB_TITLES } from "./store";

const ELEMENT_KINDS: ElementKind[] = ["substation", "bus", "branch", "breaker", "gateway", "area"];
const SOURCE_FIELDS = ["version", "known", "whatif", "time", "centre"];
/** A change of only these fields is no new entry in the browser's history. */
const MINOR_FIELDS = ["layer", "step", "order"];

/** While the page follows an address, it may correct that address but must not add an entry. */
let isFollowing = true;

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

function getDefaultTab(fields: URLSearchParams): Tab {
  return fields.has("version") ? "history" : fields.has("whatif") ? "whatif" : "alarms";
}

function namesCentreData(fields: URLSearchParams): boolean {
  return ["version", "whatif", "order"].some((name) => fields.has(name));
}

/** Returns the centre whose version, what-if or order the link names, unless the page shows that one. */
function findOtherCentre({ api }: Store, fields: URLSearchParams): string | undefined {
  const centre = fields.get("centre") ?? api.session.pair?.centre;
  return api.centre && namesCentreData(fields) && centre !== api.centre ? centre : undefined;
}

function describeView(store: Store): URLSearchParams {
  const { fixedSource, selection, model, layer, tab, diagramSubstation } = store;
  const fields = new URLSearchParams();
  const mode = fixedSource?.mode;
  if (mode?.kind === "history") {
    fields.set("version", String(mode.shownVersion));
    if (mode.baseline) fields.set("known", String(fixedSource!.encoded.header.version));
    if (mode.requestedTimeMs) fields.set("time", String(Math.floor(mode.requestedTimeMs)));
  }
  if (mode?.kind === "simulation") {
    fields.set("whatif", mode.simulation.job.id);
    fields.set("step", String(store.simulationStep));
  }
  if (tab === "orders" && store.orders.jobId) fields.set("order", store.orders.jobId);
  if (namesCentreData(fields) && store.api.centre) fields.set("centre", store.api.centre);
  if (tab !== getDefaultTab(fields)) fields.set("tab", tab);
  if (layer !== "voltage") fields.set("layer", layer);
  if (selection) fields.set(selection.kind, model.getId(selection));
  // A later model may give the branch's ID to another branch.
  if (selection?.kind === "branch") fields.set("key", String(model.document.branches.key[selection.index]));
  if (diagramSubstation !== undefined) fields.set("diagram", String(diagramSubstation));
  // A substation's row changes with the model, and its buses' IDs do not.
  for (const name of ["substation", "diagram"].filter((item) => fields.has(item))) {
    const index = model.getHomeBus({ kind: "substation", index: Number(fields.get(name)) });
    fields.set(`${name}_bus`, model.getId({ kind: "bus", index }));
  }
  return fields;
}

let writtenFragment: string | undefined;
/** The view that is shown instead of a link that failed to load. The address keeps the link, for another attempt. */
let fallbackFragment: string | undefined;

export function updateLink(store: Store): void {
  // An address that the operator has changed is followed first.
  if (store.loading || (!isFollowing && location.hash.slice(1) !== writtenFragment)) return;
  const [fields, previous] = [describeView(store), readFragment()];
  if (isFollowing) fallbackFragment = store.retryLoad && `${fields}`;
  if (store.retryLoad && `${fields}` === fallbackFragment) {
    [isFollowing, writtenFragment] = [false, location.hash.slice(1)];
    return;
  }
  fallbackFragment = undefined;
  if (`${fields}` !== location.hash.slice(1)) {
    const isMajorChange = [...fields.keys(), ...previous.keys()].some(
      (name) => !MINOR_FIELDS.includes(name) && fields.get(name) !== previous.get(name),
    );
    history[isMajorChange && !isFollowing ? "pushState" : "replaceState"](null, "", `#${fields}`);
  }
  [isFollowing, writtenFragment] = [false, `${fields}`];
}

/** Returns the error of a damaged link, which must outlast a change of the displayed model. */
function showSource(store: Store, fields: URLSearchParams): Partial<Store> {
  const [current, mode] = [describeView(store), store.fixedSource?.mode];
  const [version, known, id, time] = SOURCE_FIELDS.map((name) => fields.get(name));
  const centre = findOtherCentre(store, fields);
  const step = fields.get("step") ?? "1";
  if (
    ![version ?? "1", known ?? "1", step].every((text) => /^\d{1,15}$/.test(text)) ||
    // A time in milliseconds with fewer digits is before 2001, and has been truncated.
    (time !== null && !/^\d{13,15}$/.test(time)) ||
    !/^([0-9a-f]{32})?$/.test(id ?? "")
  ) {
    store.showLive();
    return { error: "The link is incomplete or damaged, so the live grid is shown. Ask for the link again." };
  } else if (centre) {
    store.showLive();
    return {
      error: `The link is to a version of centre ${centre}, so the live grid is shown. Change to that centre, and open the link again.`,
    };
  } else if (mode && !store.loading && SOURCE_FIELDS.every((name) => fields.get(name) === current.get(name))) {
    if (mode.kind === "simulation" && step !== current.get("step")) showStep(store, mode.simulation, Number(step));
  } else if (version) showHistory(store, Number(version), Number(known ?? version), Number(time) || undefined);
  else if (id) showSimulation(store, id, Number(step));
  else store.showLive();
  return {};
}

function findSubstation(model: GridModel, fields: URLSearchParams, name: string): ElementRef | undefined {
  const busId = fields.get(`${name}_bus`);
  if (busId === null) return model.findElement("substation", fields.get(name) ?? "");
  const bus = model.findElement("bus", busId);
  return bus && { kind: "substation", index: model.getSubstation(bus) };
}

/** The IDs and rows in a link are those of the model of its version or what-if. */
function resolveElements(model: GridModel, fields: URLSearchParams): Partial<Store> {
  const kind = ELEMENT_KINDS.find((name) => fields.has(name));
  const selection =
    kind === "branch" && fields.has("key")
      ? model.findBranchByKey(Number(fields.get("key")))
      : kind === "substation"
        ? findSubstation(model, fields, kind)
        : kind && model.findElement(kind, fields.get(kind)!);
  return {
    selection,
    focus: selection && [selection],
    diagramSubstation: findSubstation(model, fields, "diagram")?.index,
    ...(kind && !selection ? { error: `The link names a ${kind} that the grid does not have.` } : {}),
  };
}

export function followLink(store: Store): void {
  isFollowing = true;
  const fields = readFragment();
  const [layer, tab] = [fields.get("layer") ?? "", fields.get("tab") ?? ""];
  store.update({
    layer: Object.hasOwn(LAYER_TITLES, layer) ? (layer as Layer) : "voltage",
    tab: Object.hasOwn(TAB_TITLES, tab) ? (tab as Tab) : getDefaultTab(fields),
    ...resolveElements(store.model, fields),
  });
  if (fields.has("order") && !findOtherCentre(store, fields)) store.orders.loadOrder(fields.get("order")!);
  const sourceError = showSource(store, fields);
  store.showLinkedElements((model) => ({ ...sourceError, ...resolveElements(model, fields) }));
}
