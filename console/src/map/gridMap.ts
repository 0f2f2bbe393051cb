/** The WebGL map. Each symbol is one deck.gl layer, which is rebuilt only when its members change. */

import { Deck, type Layer as DeckLayer, OrthographicView } from "@deck.gl/core";
import { IconLayer, LineLayer } from "@deck.gl/layers";
import { type Bounds, computeBounds, type ElementRef, type GridModel } from "../data/model";
import { LINE_STYLES, type LineStyle, type MapGeometry, MARKER_STYLES, type MarkerStyle } from "./symbols";

const ICON_PIXELS = 64;
const PICK_RADIUS_PIXELS = 10;
const PADDING_PIXELS = 40;

export interface ViewState {
  target: [number, number];
  /** The base-2 logarithm of pixels per kilometre. */
  zoom: number;
}

/** Draws beneath the grid: the selection, stale areas, and simulated outages. */
export interface Highlight {
  id: string;
  segments: Float32Array;
  color: string;
  width: number;
}

function parseColor(color: string): [number, number, number] {
  const number = parseInt(color.slice(1), 16);
  return [number >> 16, (number >> 8) & 255, number & 255];
}

function drawIconAtlas(styles: MarkerStyle[]): HTMLCanvasElement {
  const canvas = Object.assign(document.createElement("canvas"), {
    width: ICON_PIXELS * styles.length,
    height: ICON_PIXELS,
  });
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  context.lineCap = context.lineJoin = "round";
  styles.forEach(({ color, outline, isHollow, glyph }, index) => {
    context.setTransform(ICON_PIXELS / 26, 0, 0, ICON_PIXELS / 26, (index + 1 / 26) * ICON_PIXELS, ICON_PIXELS / 26);
    context.fillStyle = isHollow ? "#fff" : color;
    context.strokeStyle = color;
    context.lineWidth = isHollow ? 3.5 : 1;
    context.fill(new Path2D(outline));
    context.stroke(new Path2D(outline));
    context.strokeStyle = isHollow ? color : "#fff";
    context.lineWidth = 2.4;
    context.stroke(new Path2D(glyph));
  });
  return canvas;
}

function createLineLayer(id: string, positions: Float32Array, color: string, width: number): DeckLayer {
  const half = positions.length / 2;
  const attributes = {
    getSourcePosition: { value: positions.subarray(0, half), size: 2 },
    getTargetPosition: { value: positions.subarray(half), size: 2 },
  };
  const data = { length: half / 2, attributes };
  return new LineLayer({ id, data, getColor: parseColor(color), getWidth: width, antialiasing: true });
}

export class GridMap {
  viewState: ViewState = { target: [0, 0], zoom: 0 };
  private readonly deck: Deck<OrthographicView>;
  private readonly atlas = drawIconAtlas(Object.values(MARKER_STYLES));
  private readonly iconMapping = Object.fromEntries(
    Object.keys(MARKER_STYLES).map((name, index) => [
      name,
      { x: index * ICON_PIXELS, y: 0, width: ICON_PIXELS, height: ICON_PIXELS },
    ]),
  );
  private readonly layers = new Map<string, { positions: Float32Array; layer: DeckLayer }>();
  private readonly bounds: Bounds;
  private hasChanged = false;

  constructor(
    private readonly container: HTMLDivElement,
    private readonly model: GridModel,
    private readonly listener: { onViewChange(): void; onClick(element?: ElementRef): void; onError(): void },
  ) {
    this.bounds = computeBounds(model.geometry.busPositions);
    this.deck = new Deck({
      parent: container,
      views: new OrthographicView({ flipY: false }),
      controller: { scrollZoom: { speed: 0.006 }, doubleClickZoom: false },
      deviceProps: { webgl: { antialias: false } },
      parameters: { depthCompare: "always", depthWriteEnabled: false },
      _pickable: false,
      onViewStateChange: ({ viewState }) => this.setView(viewState as ViewState),
      onResize: () => listener.onViewChange(),
      onError: (error) => {
        console.error(error);
        listener.onError();
      },
    });
    let pressedAt = [0, 0];
    container.addEventListener("pointerdown", (event) => (pressedAt = [event.offsetX, event.offsetY]));
    container.addEventListener("click", ({ offsetX, offsetY }) => {
      const isDrag = Math.hypot(offsetX - pressedAt[0], offsetY - pressedAt[1]) > 4;
      if (!isDrag) listener.onClick(this.findElementAt(offsetX, offsetY));
    });
    this.showBounds(this.bounds);
  }

  /** The length in pixels of a typical line. */
  get spacingPixels(): number {
    return this.model.spacingKm * 2 ** this.viewState.zoom;
  }

  draw(geometry: MapGeometry, highlights: Highlight[]): void {
    const layers: DeckLayer[] = [];
    const addLayer = (id: string, positions: Float32Array | undefined, createLayer: () => DeckLayer) => {
      if (!positions) return;
      if (this.layers.get(id)?.positions !== positions) {
        // An empty layer is hidden instead of removed, because creating one compiles shaders and loads the atlas.
        const previous = this.layers.get(id)?.layer;
        if (!positions.length && !previous) return;
        const layer = positions.length ? createLayer() : previous!.clone({ visible: false });
        this.layers.set(id, { positions, layer });
        this.hasChanged = true;
      }
      layers.push(this.layers.get(id)!.layer);
    };
    for (const { id, segments, color, width } of highlights) {
      addLayer(id, segments, () => createLineLayer(id, segments, color, width));
    }
    const positionsByName = geometry as Record<string, Float32Array>;
    for (const [name, { color, width }] of Object.entries<LineStyle>(LINE_STYLES)) {
      addLayer(name, positionsByName[name], () => createLineLayer(name, positionsByName[name], color, width));
    }
    for (const [name, { size }] of Object.entries<MarkerStyle>(MARKER_STYLES)) {
      addLayer(name, positionsByName[name], () => this.createMarkerLayer(name, positionsByName[name], size));
    }
    if (this.hasChanged) this.deck.setProps({ layers });
    this.hasChanged = false;
  }

  destroy(): void {
    this.deck.finalize();
  }

  showAll(): void {
    this.showBounds(this.bounds);
  }

  showBounds([minX, minY, maxX, maxY]: Bounds): void {
    const minSpanKm = 7 * this.model.spacingKm;
    const scale = Math.min(
      Math.max(this.container.clientWidth - PADDING_PIXELS, 1) / Math.max(maxX - minX, minSpanKm),
      Math.max(this.container.clientHeight - PADDING_PIXELS, 1) / Math.max(maxY - minY, minSpanKm),
    );
    this.setView({ target: [(minX + maxX) / 2, (minY + maxY) / 2], zoom: Math.log2(scale) });
  }

  zoomBy(step: number): void {
    this.setView({ target: this.viewState.target, zoom: this.viewState.zoom + step });
  }

  getSize(): [number, number] {
    return [this.deck.width || this.container.clientWidth, this.deck.height || this.container.clientHeight];
  }

  /** Returns the pixel of a map position. */
  project(x: number, y: number): [number, number] {
    const { target, zoom } = this.viewState;
    const [width, height] = this.getSize();
    return [width / 2 + (x - target[0]) * 2 ** zoom, height / 2 - (y - target[1]) * 2 ** zoom];
  }

  /** Returns the bus, or else the branch, nearest to a pixel. A search is faster than a GPU read-back. */
  findElementAt(pixelX: number, pixelY: number): ElementRef | undefined {
    const { target, zoom } = this.viewState;
    const [width, height] = this.getSize();
    const x = target[0] + (pixelX - width / 2) / 2 ** zoom;
    const y = target[1] - (pixelY - height / 2) / 2 ** zoom;
    const { busPositions, endBus } = this.model.geometry;
    let nearest: ElementRef | undefined;
    let nearestDistance2 = (PICK_RADIUS_PIXELS / 2 ** zoom) ** 2;
    for (let index = 0; index < busPositions.length / 2; index++) {
      const distance2 = (busPositions[2 * index] - x) ** 2 + (busPositions[2 * index + 1] - y) ** 2;
      if (distance2 < nearestDistance2) [nearest, nearestDistance2] = [{ kind: "bus", index }, distance2];
    }
    if (nearest) return nearest;
    for (let index = 0; index < endBus.length / 2; index++) {
      const [from, to] = [2 * endBus[2 * index], 2 * endBus[2 * index + 1]];
      const [offsetX, offsetY] = [x - busPositions[from], y - busPositions[from + 1]];
      const [spanX, spanY] = [busPositions[to] - busPositions[from], busPositions[to + 1] - busPositions[from + 1]];
      const fraction = Math.min(1, Math.max(0, (offsetX * spanX + offsetY * spanY) / (spanX ** 2 + spanY ** 2)));
      const distance2 = (offsetX - fraction * spanX) ** 2 + (offsetY - fraction * spanY) ** 2;
      if (distance2 < nearestDistance2) [nearest, nearestDistance2] = [{ kind: "branch", index }, distance2];
    }
    return nearest;
  }

  private setView({ target, zoom }: ViewState): void {
    const [minX, minY, maxX, maxY] = this.bounds;
    const minZoom = Math.log2(200 / Math.max(maxX - minX, maxY - minY, 7 * this.model.spacingKm));
    const maxZoom = Math.log2(2000 / this.model.spacingKm);
    this.viewState = { target: [target[0], target[1]], zoom: Math.min(maxZoom, Math.max(minZoom, zoom)) };
    this.deck.setProps({ viewState: { ...this.viewState, minZoom, maxZoom } });
    this.listener.onViewChange();
  }

  private createMarkerLayer(name: string, positions: Float32Array, [minPixels, maxPixels]: number[]): DeckLayer {
    return new IconLayer({
      id: name,
      data: { length: positions.length / 2, attributes: { getPosition: { value: positions, size: 2 } } },
      iconAtlas: this.atlas as never,
      iconMapping: this.iconMapping,
      getIcon: name as never,
      sizeUnits: "common",
      getSize: this.model.spacingKm * maxPixels * 0.012,
      sizeMinPixels: minPixels,
      sizeMaxPixels: maxPixels,
    });
  }
}
