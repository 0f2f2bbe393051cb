/** The console's state. Every view reads one `Picture`, so a screen never mixes versions. */

import type { Api } from "./data/api";
import type { Decoder } from "./data/decoder";
import type { DecodeResult } from "./data/messages";
import type { ElementRef, GridModel } from "./data/model";
import { GridState } from "./data/state";
import type { LiveVersion } from "./data/subscription";
import type { CurrencyClaim, EncodedVersion, UpdateHeader } from "./data/update";
import type { Action, Job, Simulation } from "./data/whatIf";
import { createOverlayChanges, type Overlays } from "./map/overlays";
import type { MapRenderer } from "./map/renderer";
import type { Layer, MapGeometry } from "./map/symbols";

const MIN_DECODE_INTERVAL_MS = 100;
/** Without a new version, the same one is classified again at this interval, so that its breaker evidence ages. */
const REDECODE_INTERVAL_MS = 400;
/** The banner appears this much before the claim expires, because timers and painting are late. */
const STALE_MARGIN_S = 0.5;

export type Mode =
  | { kind: "live"; claim: CurrencyClaim }
  /** The state at the as-of time of `shownVersion`, as known at the picture's version. */
  | { kind: "history"; shownVersion: number; baseline?: EncodedVersion }
  /** The version on which a what-if ran. */
  | { kind: "simulation"; simulation: Simulation };

interface Source {
  encoded: EncodedVersion;
  mode: Mode;
}

export interface Picture extends Omit<DecodeResult, "mapChanges"> {
  header: UpdateHeader;
  mode: Mode;
  state: GridState;
}

export type Tab = "alarms" | "events" | "telemetry" | "areas" | "overrides" | "whatif" | "history";

export class Store {
  picture?: Picture;
  layer: Layer = "voltage";
  tab: Tab = "alarms";
  selection?: ElementRef;
  /** The map moves to these elements when the array is replaced. */
  focus?: ElementRef[];
  /** The substation whose one-line diagram covers the map. */
  diagramSubstation?: number;
  whatIfActions: Action[] = [];
  pendingJob?: Job;
  /** The number of steps of the displayed simulation that are applied. */
  simulationStep = 0;
  /** A failure that concerns the whole page. */
  error?: string;
  /** What the page is loading instead of the displayed picture. */
  loading?: string;
  live?: LiveVersion;
  private fixedSource?: Source;
  private loadCount = 0;
  private isDecodeScheduled = false;
  private decodedAtMs = 0;
  private decoded?: { encoded: EncodedVersion; layer: Layer };
  private reusableBuffer?: ArrayBuffer;
  /** The source of the map's newest requested frame, which is ahead of `picture` while that frame is drawn. */
  private mapSource?: Source;
  private overlays?: Overlays;

  constructor(
    readonly api: Api,
    readonly model: GridModel,
    private readonly decoder: Decoder,
    readonly mapRenderer: MapRenderer,
    private readonly render: () => void,
  ) {
    decoder.setGeometry(model.geometry);
  }

  get canOperate(): boolean {
    return this.api.session.role !== "viewer";
  }

  /** How much older than their as-of time the displayed values are. A past view does not age. */
  get ageS(): number {
    return this.picture?.mode.kind === "live" ? this.picture.mode.claim.getAgeS() : 0;
  }

  /** Whether a live picture must not be trusted as a whole. This needs no message from the server. */
  get isStale(): boolean {
    const { picture } = this;
    if (picture?.mode.kind !== "live") return false;
    const isExpired = picture.mode.claim.getRemainingS() < STALE_MARGIN_S;
    return isExpired || picture.header.stale_areas.length === this.model.areaCount;
  }

  isAreaStale(area: number): boolean {
    return this.isStale || (this.picture?.mode.kind === "live" && this.picture.header.stale_areas.includes(area));
  }

  update(changes: Partial<Store> = {}): void {
    Object.assign(this, changes);
    this.scheduleDecode();
    void this.drawMap({});
    this.render();
  }

  /** Selects `element`, and brings it into view on the map or in the open diagram. */
  reveal(element: ElementRef): void {
    const hasDiagram = this.diagramSubstation !== undefined && element.kind !== "area";
    const diagramSubstation = hasDiagram ? this.model.getSubstation(element) : undefined;
    this.update({ selection: element, focus: [element], diagramSubstation });
  }

  receive(live: LiveVersion): void {
    if (live.encoded.header.model_hash !== this.model.document.model_hash) {
      this.update({ error: "The grid model has changed. Reload the page." });
      return;
    }
    this.live = live;
    this.api.preferredUrl = live.url;
    this.scheduleDecode();
  }

  /** Stops decoding. */
  close(): void {
    this.loadCount++;
    this.live = this.fixedSource = undefined;
  }

  showLive(): void {
    this.loadCount++;
    this.fixedSource = undefined;
    this.update({ loading: undefined, error: undefined });
  }

  /** Replaces the live picture with the result of `load`, unless the operator has asked for another since. */
  async showFixed(description: string, load: (isSuperseded: () => boolean) => Promise<Source>): Promise<void> {
    const loadCount = ++this.loadCount;
    this.update({ loading: description, error: undefined });
    try {
      const source = await load(() => loadCount !== this.loadCount);
      if (source.encoded.header.model_hash !== this.model.document.model_hash) {
        throw new Error("That version used another grid model.");
      }
      if (loadCount !== this.loadCount) return;
      this.fixedSource = source;
      this.update({ loading: undefined });
    } catch (error) {
      if (loadCount === this.loadCount) this.update({ loading: undefined, error: (error as Error).message });
    }
  }

  private getSourceToDecode(): Source | undefined {
    const { live, decoded } = this;
    // A link to a past view must not show the live grid first.
    if (this.loading && !this.picture) return undefined;
    const source = this.fixedSource ?? (live && { encoded: live.encoded, mode: { kind: "live", claim: live.claim } });
    const isAging = !this.fixedSource && performance.now() - this.decodedAtMs > REDECODE_INTERVAL_MS;
    return source?.encoded !== decoded?.encoded || this.layer !== decoded?.layer || isAging ? source : undefined;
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
    const { selection, simulationStep, mapSource, overlays: previous } = this;
    const staleAreas = mapSource?.mode.kind === "live" ? mapSource.encoded.header.stale_areas : [];
    const simulation = mapSource?.mode.kind === "simulation" ? mapSource.mode.simulation : undefined;
    this.overlays = { selection, staleAreas, simulation, simulationStep };
    return this.mapRenderer.draw({ ...changes, ...createOverlayChanges(this.model, this.overlays, previous) });
  }

  private async decode({ encoded, mode }: Source): Promise<void> {
    const { layer, reusableBuffer } = this;
    this.decodedAtMs = performance.now();
    this.decoded = { encoded, layer };
    this.reusableBuffer = undefined;
    const { mapChanges, ...result } = await this.decoder.decode(encoded, {
      layer,
      reusableBuffer,
      ageS: mode.kind === "live" ? mode.claim.getAgeS() : 0,
      baseline: mode.kind === "history" ? mode.baseline : undefined,
    });
    this.mapSource = { encoded, mode };
    await this.drawMap(mapChanges);
    this.reusableBuffer = this.picture?.buffer;
    this.picture = { ...result, header: encoded.header, mode, state: new GridState(result.counts, result.buffer) };
  }
}
