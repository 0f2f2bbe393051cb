/** The console's state. Every view reads one `Picture`, so a screen never mixes versions. */

import { AlarmFeed } from "./data/alarms";
import type { Api } from "./data/api";
import type { Centres } from "./data/centres";
import type { Decoder } from "./data/decoder";
import { loadDraft, saveDraft } from "./data/drafts";
import type { Comparison, DecodeResult } from "./data/messages";
import type { ElementRef, GridModel } from "./data/model";
import { ModelCache } from "./data/models";
import { OrderEditor } from "./data/orders";
import { type Action, collectChanges, type Job, type Simulation, translateActions } from "./data/simulation";
import { GridState, Position } from "./data/state";
import type { LiveVersion } from "./data/subscription";
import type { CurrencyClaim, EncodedVersion, UpdateHeader } from "./data/update";
import { createOverlayChanges, type Overlays } from "./map/overlays";
import type { MapRenderer } from "./map/renderer";
import type { Layer, MapGeometry } from "./map/symbols";

const MIN_DECODE_INTERVAL_MS = 100;
/** Without a new version, the same one is classified again at this interval, so that its breaker evidence ages. */
const REDECODE_INTERVAL_MS = 400;
/** The banner appears this much before the claim expires, because timers and painting are late. */
const STALE_MARGIN_S = 0.5;
export const DEFAULT_LIST_LENGTH = 30;

export type Mode =
  | { kind: "live"; claim: CurrencyClaim }
  /**
   * `shownVersion` itself or, with it as the `baseline`, the past as known at the picture's later version.
   * `requestedTimeMs` is the time by which the operator chose it. A revised past is at that time, if it is known.
   * `revision` is the grid at the baseline's own time as known at the picture's version, if the picture is at another time.
   */
  | {
      kind: "history";
      shownVersion: number;
      baseline?: EncodedVersion;
      revision?: EncodedVersion;
      requestedTimeMs?: number;
    }
  /** The version on which a what-if ran. */
  | { kind: "simulation"; simulation: Simulation };

export interface Source {
  encoded: EncodedVersion;
  mode: Mode;
}

/** What an operator has typed into an override's form, and not yet sent or cancelled. */
export interface OverrideDraft {
  description: string;
  element?: ElementRef;
  fields: Record<string, string>;
  isShown: boolean;
}

/** Returns the areas that had no current estimate. A stored version's `stale_areas` are about its present age. */
function listStaleAreas(mode: Mode, header: UpdateHeader): number[] {
  return mode.kind === "live" ? header.stale_areas : (header.frameless_areas ?? []);
}

/** Returns the two states of one instant that the list of revisions compares, unless their models differ. */
export function getComparison(mode: Mode, header: UpdateHeader): Comparison | undefined {
  if (mode.kind !== "history" || mode.baseline?.header.model_hash !== header.model_hash) return undefined;
  return { baseline: mode.baseline, revision: mode.revision };
}

export interface Picture extends Omit<DecodeResult, "mapChanges"> {
  header: UpdateHeader;
  mode: Mode;
  state: GridState;
  /** The number of a simulation's steps that `state` includes. */
  stepCount: number;
  /** The branch ends that those steps have opened. */
  openedEnds: Set<number>;
}

interface WhatIfDraft {
  actions: Action[];
  mode: Job["mode"];
  modelHash: string;
}

export const TAB_TITLES = {
  alarms: "Alarms",
  grid: "Grid",
  telemetry: "Telemetry",
  areas: "Areas",
  events: "Events",
  overrides: "Overrides",
  contingencies: "N-1",
  whatif: "What-if",
  orders: "Orders",
  history: "History",
};
export type Tab = keyof typeof TAB_TITLES;

export class Store {
  picture?: Picture;
  layer: Layer = "voltage";
  tab: Tab = "alarms";
  selection?: ElementRef;
  /** The map moves to these elements when the array is replaced. */
  focus?: ElementRef[];
  /** The equipment of the selected gateway. */
  highlight?: ElementRef[];
  /** How many items of each ranked list a picture has. */
  listLength = DEFAULT_LIST_LENGTH;
  /** The substation whose one-line diagram covers the map. */
  diagramSubstation?: number;
  whatIfActions: Action[] = [];
  whatIfMode: Job["mode"] = "ac";
  pendingJob?: Job;
  /** By form. A draft outlasts its form, which a click on the map closes. */
  readonly overrideDrafts = new Map<string, OverrideDraft>();
  isSigningOut = false;
  /** The number of steps of the displayed simulation that are applied. */
  simulationStep = 0;
  /** A failure that concerns the whole page. */
  error?: string;
  /** What the page is loading instead of the displayed picture. */
  loading?: string;
  live?: LiveVersion;
  /** What is shown, or about to be, instead of the live grid. */
  fixedSource?: Source;
  readonly orders: OrderEditor;
  alarms: AlarmFeed;
  models: ModelCache;
  /** Those of a displayed what-if. While `whatIfActions` is this array, the operator has written none of them. */
  private adoptedActions?: Action[];
  private failedLoad?: { message: string; retry(): void };
  private loadCount = 0;
  private requestedTimeMs?: number;
  private linkedView?: { loadCount: number; liveModelHash?: string; resolve: (model: GridModel) => Partial<Store> };
  private isDecodeScheduled = false;
  private decodedAtMs = 0;
  /** The arguments of the last decoding. */
  private decoded: unknown[] = [];
  private decoderModel?: GridModel;
  private reusableBuffer?: ArrayBuffer;
  /** The source of the map's newest requested frame, which is ahead of `picture` while that frame is drawn. */
  private mapSource?: Source;
  private overlays?: Overlays;

  constructor(
    readonly centres: Centres,
    /** That of `picture`. Every `ElementRef` of the store is a row of it. */
    public model: GridModel,
    private readonly decoder: Decoder,
    readonly mapRenderer: MapRenderer,
    private readonly render: () => void,
    private readonly onSignOut: () => void,
  ) {
    this.orders = new OrderEditor(this.api, render);
    this.alarms = new AlarmFeed(this.api, render);
    this.models = new ModelCache(this.api, model);
    void this.restoreWhatIfDraft();
  }

  /** Of the present centre. An operation of several requests keeps the one with which it began. */
  get api(): Api {
    return this.centres.api;
  }

  get canOperate(): boolean {
    return this.api.session.role !== "viewer";
  }

  /** How much older than their as-of time the displayed values are. A past view does not age. */
  get ageS(): number {
    return this.picture?.mode.kind === "live" ? this.picture.mode.claim.getAgeS() : 0;
  }

  /** The cluster's time, which advances on the page's own clock. */
  get nowMs(): number {
    return this.live ? this.live.encoded.header.as_of_us / 1000 + 1000 * this.live.claim.getAgeS() : NaN;
  }

  /** The time of the past view that is being loaded, from which a further step continues. */
  get loadingTimeMs(): number | undefined {
    const isDecoding = this.fixedSource !== undefined && this.fixedSource.mode !== this.picture?.mode;
    return this.loading || isDecoding ? this.requestedTimeMs : undefined;
  }

  /** Repeats the load whose failure is displayed, if one is. */
  get retryLoad(): (() => void) | undefined {
    return this.failedLoad?.message === this.error ? this.failedLoad?.retry : undefined;
  }

  /** False for a revised past, which has no stale or silent areas. */
  get isPublished(): boolean {
    return !(this.picture?.mode.kind === "history" && this.picture.mode.baseline);
  }

  get silentAreas(): number[] {
    return this.picture?.header.silent_areas ?? [];
  }

  get staleAreas(): number[] {
    return this.picture ? listStaleAreas(this.picture.mode, this.picture.header) : [];
  }

  /** Whether the picture is a step of a what-if for which the result has no flows or voltages. */
  get isBetweenSteps(): boolean {
    const { picture } = this;
    if (picture?.mode.kind !== "simulation") return false;
    return picture.stepCount > 0 && picture.stepCount < picture.mode.simulation.outages.length;
  }

  /** The rule is that of gridtwin.protocol.subscription. */
  get isTelemetryLost(): boolean {
    return 2 * this.silentAreas.length > this.model.areaCount;
  }

  /** Whether a live picture must not be trusted as a whole. This needs no message from the server. */
  get isStale(): boolean {
    const { picture } = this;
    if (picture?.mode.kind !== "live") return false;
    const isExpired = picture.mode.claim.getRemainingS() < STALE_MARGIN_S;
    return isExpired || picture.header.stale_areas.length === this.model.areaCount;
  }

  isAreaStale(area: number): boolean {
    return this.isStale || this.staleAreas.includes(area);
  }

  update(changes: Partial<Store> = {}): void {
    if (changes.tab && changes.tab !== this.tab) this.listLength = DEFAULT_LIST_LENGTH;
    Object.assign(this, changes);
    if (changes.whatIfActions || changes.whatIfMode) this.saveWhatIfDraft();
    this.scheduleDecode();
    void this.drawMap({});
    this.render();
  }

  /** Selects `element`, and brings it into view on the map or in the open diagram. */
  reveal(element: ElementRef): void {
    const hasDiagram = this.diagramSubstation !== undefined && element.kind !== "area" && element.kind !== "gateway";
    const diagramSubstation = hasDiagram ? this.model.getSubstation(element) : undefined;
    this.update({ selection: element, focus: [element], diagramSubstation });
  }

  receive(live: LiveVersion): void {
    this.live = live;
    this.api.preferredUrl = live.url;
    this.scheduleDecode();
  }

  /** Stops decoding and polling. */
  close(): void {
    this.alarms.close();
    this.loadCount++;
    this.live = this.fixedSource = undefined;
  }

  /** Drops everything that has a version number or ID of the previous centre. Drafts and the selection stay. */
  adoptCentre(): void {
    this.close();
    this.alarms = new AlarmFeed(this.api, this.render);
    this.models = new ModelCache(this.api, this.model);
    this.orders.api = this.api;
    this.orders.dropJob();
    this.requestedTimeMs = this.failedLoad = undefined;
    this.update({ picture: undefined, pendingJob: undefined, loading: undefined });
  }

  /** Any API node can end the session. The page leaves only once one has confirmed that. */
  signOut(): void {
    this.update({ isSigningOut: true, error: undefined });
    this.api
      .request("DELETE", "/v1/session")
      .then(this.onSignOut, (error: Error) =>
        this.update({ isSigningOut: false, error: `You are still signed in. ${error.message}` }),
      );
  }

  /** Keeps the displayed picture instead of the one that is being loaded. */
  stopLoading(): void {
    this.loadCount++;
    this.update({ loading: undefined });
  }

  showLive(): void {
    this.loadCount++;
    this.fixedSource = this.requestedTimeMs = undefined;
    this.update({ loading: undefined, error: undefined });
  }

  /** Replaces the live picture with the result of `load`, unless the operator has asked for another since. */
  async showFixed(
    description: string,
    load: (isSuperseded: () => boolean) => Promise<Source>,
    requestedTimeMs?: number,
  ): Promise<void> {
    const loadCount = ++this.loadCount;
    this.requestedTimeMs = requestedTimeMs;
    this.update({ loading: description, error: undefined });
    try {
      const source = await load(() => loadCount !== this.loadCount);
      await this.models.load(source.encoded.header.model_hash);
      if (loadCount !== this.loadCount) return;
      this.fixedSource = source;
      this.update({ loading: undefined });
    } catch (error) {
      if (loadCount !== this.loadCount) return;
      const { message } = error as Error;
      this.failedLoad = { message, retry: () => void this.showFixed(description, load, requestedTimeMs) };
      this.update({ loading: undefined, error: message });
    }
  }

  /** Applies `resolve` now, and again if the source that was requested last turns out to have another model. */
  showLinkedElements(resolve: (model: GridModel) => Partial<Store>): void {
    const hash = this.live?.encoded.header.model_hash;
    const liveModelHash = this.loading || hash === this.model.document.model_hash ? undefined : hash;
    this.linkedView = {
      loadCount: this.loadCount,
      liveModelHash,
      resolve: (model) => ({ error: undefined, ...resolve(model) }),
    };
    this.update(resolve(this.model));
  }

  private saveWhatIfDraft(): void {
    const actions = this.whatIfActions === this.adoptedActions ? [] : this.whatIfActions;
    const draft: WhatIfDraft = { actions, mode: this.whatIfMode, modelHash: this.model.document.model_hash };
    saveDraft(this.api.session, "what-if", draft);
  }

  private async restoreWhatIfDraft(): Promise<void> {
    const draft = loadDraft<WhatIfDraft>(this.api.session, "what-if");
    if (!draft?.actions.length) return;
    try {
      const model = await this.models.load(draft.modelHash);
      this.update({ ...this.translateWhatIf(draft.actions, model, this.model), whatIfMode: draft.mode });
    } catch (error) {
      this.update({ error: `The what-if that you were writing could not be restored. ${(error as Error).message}` });
    }
  }

  private translateWhatIf(actions: Action[], from: GridModel, to: GridModel): Partial<Store> {
    const whatIfActions = translateActions(actions, from, to);
    if (actions === this.adoptedActions) this.adoptedActions = whatIfActions;
    const droppedCount = actions.length - whatIfActions.length;
    const error = `${droppedCount} of the new what-if's actions were removed: the grid model of this version lacks their elements.`;
    return droppedCount ? { whatIfActions, error } : { whatIfActions };
  }

  private getSourceToDecode(): Source | undefined {
    const { live, decoded } = this;
    // A link to a past view must not show the live grid first.
    if (this.loading && !this.picture) return undefined;
    const source = this.fixedSource ?? (live && { encoded: live.encoded, mode: { kind: "live", claim: live.claim } });
    const isAging = !this.fixedSource && performance.now() - this.decodedAtMs > REDECODE_INTERVAL_MS;
    const isChanged = source && this.listDecodeArguments(source).some((value, index) => value !== decoded[index]);
    return isChanged || isAging ? source : undefined;
  }

  private listDecodeArguments({ encoded }: Source): unknown[] {
    return [encoded, this.layer, this.listLength, this.simulationStep];
  }

  /** Decodes only the newest version, and only after the previous one was painted: a slow screen skips versions. */
  private scheduleDecode(): void {
    if (this.isDecodeScheduled || !this.getSourceToDecode()) return;
    this.isDecodeScheduled = true;
    const decodeNewest = async () => {
      const source = this.getSourceToDecode();
      if (source) await this.decode(source).catch((error: Error) => (this.error = error.message));
      this.render();
      requestAnimationFrame(() => {
        this.isDecodeScheduled = false;
        this.scheduleDecode();
      });
    };
    setTimeout(decodeNewest, this.decodedAtMs + MIN_DECODE_INTERVAL_MS - performance.now());
  }

  private drawMap(changes: MapGeometry): Promise<void> {
    const { selection, highlight, mapSource, overlays: previous } = this;
    const staleAreas = mapSource ? listStaleAreas(mapSource.mode, mapSource.encoded.header) : [];
    this.overlays = { selection, highlight, staleAreas };
    return this.mapRenderer.draw({ ...changes, ...createOverlayChanges(this.model, this.overlays, previous) });
  }

  private async decode(source: Source): Promise<void> {
    const { encoded, mode } = source;
    const { layer, listLength, models } = this;
    const stepCount = mode.kind === "simulation" ? this.simulationStep : 0;
    this.decodedAtMs = performance.now();
    this.decoded = this.listDecodeArguments(source);
    const model = await models.load(encoded.header.model_hash);
    if (model !== this.decoderModel) this.decoder.setGeometry((this.decoderModel = model).geometry);
    const reusableBuffer = model === this.model ? this.reusableBuffer : undefined;
    this.reusableBuffer = undefined;
    const simulated = mode.kind === "simulation" ? collectChanges(mode.simulation, stepCount) : undefined;
    const comparison = getComparison(mode, encoded.header);
    const { mapChanges, ...result } = await this.decoder.decode(encoded, {
      layer,
      listLength,
      reusableBuffer,
      ageS: mode.kind === "live" ? mode.claim.getAgeS() : 0,
      comparison,
      simulated,
    });
    this.mapSource = source;
    await this.drawMap(mapChanges);
    if (models !== this.models) return; // The source is of the previous centre.
    this.reusableBuffer = model === this.model ? this.picture?.buffer : undefined;
    const state = new GridState(result.counts, result.buffer);
    const isNewMode = mode !== this.picture?.mode;
    const endPositions = [...new Map(simulated?.endPositions)];
    const openedEnds = new Set(endPositions.flatMap(([end, position]) => (position === Position.open ? [end] : [])));
    this.picture = { ...result, header: encoded.header, mode, state, stepCount, openedEnds };
    if (model !== this.model) this.adoptModel(model);
    // A what-if from a link can be extended like one that was composed here.
    const hasDraft = this.whatIfActions.length > 0 && this.whatIfActions !== this.adoptedActions;
    if (isNewMode && mode.kind === "simulation" && this.canOperate && !hasDraft) {
      this.whatIfActions = this.adoptedActions = mode.simulation.actions;
      this.whatIfMode = mode.simulation.job.mode;
    }
  }

  /** Translates whatever names an element. What the model lacks is dropped, and an action with a notice. */
  private adoptModel(model: GridModel): void {
    const translate = (element?: ElementRef) => element && model.translateElement(this.model, element);
    const view = this.linkedView?.loadCount === this.loadCount ? this.linkedView : undefined;
    const linkedHash = this.fixedSource?.encoded.header.model_hash ?? view?.liveModelHash;
    const isLinkedModel = linkedHash === model.document.model_hash;
    if (isLinkedModel) this.linkedView = undefined;
    this.overlays = undefined;
    for (const draft of this.overrideDrafts.values()) draft.element = translate(draft.element);
    this.update({
      model,
      selection: translate(this.selection),
      diagramSubstation: translate(this.model.findElement("substation", this.diagramSubstation ?? ""))?.index,
      focus: undefined,
      highlight: undefined,
      ...(isLinkedModel ? view?.resolve(model) : {}),
      ...this.translateWhatIf(this.whatIfActions, this.model, model),
    });
  }
}
