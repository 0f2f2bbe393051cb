/** The map's viewport: panning, zooming and picking. */

import { type Bounds, computeBounds, type ElementRef, type GridModel } from "../data/model";
import { MapScene } from "./scene";
import { Colors, LINE_STYLES, type LineStyle, type MapGeometry, MARKER_STYLES, type MarkerStyle } from "./symbols";

const PICK_RADIUS_PIXELS = 10;
const DRAG_THRESHOLD_PIXELS = 4;
const KEY_STEP_PIXELS = 80;
const PADDING_PIXELS = 40;
const ZOOM_PER_WHEEL_PIXEL = 0.004;
/** The map shows at least this many typical line lengths around an element. */
const MIN_SPAN = 16;

export interface ViewState {
  target: [number, number];
  /** The base-2 logarithm of pixels per kilometre. */
  zoom: number;
}

/** Lines beneath the grid: the selection, stale areas, and simulated outages. */
export interface Highlight {
  id: string;
  segments: Float32Array;
  color: string;
  width: number;
}

interface Listener {
  /** The listener must call `draw`. */
  onViewChange(): void;
  onClick(element?: ElementRef): void;
}

export class GridMap {
  viewState: ViewState = { target: [0, 0], zoom: 0 };
  private size: [number, number];
  private readonly scene: MapScene;
  private readonly bounds: Bounds;
  private readonly resizeObserver: ResizeObserver;
  /** What the map keeps in view when it is resized, until the operator moves it. */
  private fittedBounds?: Bounds;

  /** Throws if the browser has no WebGL 2. */
  constructor(
    canvas: HTMLCanvasElement,
    private readonly model: GridModel,
    private readonly listener: Listener,
  ) {
    this.scene = new MapScene(canvas, Colors.background);
    this.bounds = computeBounds(model.geometry.busPositions);
    this.size = [canvas.clientWidth, canvas.clientHeight];
    this.resizeObserver = new ResizeObserver(() => {
      if (canvas.clientWidth === this.size[0] && canvas.clientHeight === this.size[1]) return;
      this.size = [canvas.clientWidth, canvas.clientHeight];
      if (this.fittedBounds) this.showBounds(this.fittedBounds);
      else this.setView(this.viewState);
    });
    this.resizeObserver.observe(canvas);
    this.addControls(canvas);
    this.showAll();
  }

  /** The length in pixels of a typical line. */
  get spacingPixels(): number {
    return this.model.spacingKm * 2 ** this.viewState.zoom;
  }

  draw(geometry: MapGeometry, highlights: Highlight[]): void {
    const positions: Record<string, Float32Array | undefined> = geometry;
    for (const highlight of highlights) this.scene.setLines(highlight.id, highlight.segments, highlight);
    for (const [name, style] of Object.entries<LineStyle>(LINE_STYLES))
      this.scene.setLines(name, positions[name], style);
    for (const [name, style] of Object.entries<MarkerStyle>(MARKER_STYLES)) {
      this.scene.setMarkers(name, positions[name], style);
    }
    this.scene.render();
  }

  destroy(): void {
    this.resizeObserver.disconnect();
    this.scene.destroy();
  }

  showAll(): void {
    this.showBounds(this.bounds);
  }

  showBounds(bounds: Bounds): void {
    const [minX, minY, maxX, maxY] = bounds;
    const gridSpanKm = Math.max(this.bounds[2] - this.bounds[0], this.bounds[3] - this.bounds[1], this.model.spacingKm);
    const minSpanKm = Math.min(MIN_SPAN * this.model.spacingKm, gridSpanKm / 2);
    const scales = [maxX - minX, maxY - minY].map(
      (spanKm, axis) => Math.max(this.size[axis] - PADDING_PIXELS, 1) / Math.max(spanKm, minSpanKm),
    );
    this.setView({ target: [(minX + maxX) / 2, (minY + maxY) / 2], zoom: Math.log2(Math.min(...scales)) }, bounds);
  }

  /** Keeps the position under `pixel`, by default the centre, where it is. */
  zoomBy(step: number, pixel = [this.size[0] / 2, this.size[1] / 2]): void {
    const [minX, minY, maxX, maxY] = this.bounds;
    const minZoom = Math.log2(200 / Math.max(maxX - minX, maxY - minY, this.model.spacingKm));
    const zoom = Math.min(Math.log2(2000 / this.model.spacingKm), Math.max(minZoom, this.viewState.zoom + step));
    const [x, y] = this.unproject(pixel[0], pixel[1]);
    const { target } = this.viewState;
    const ratio = 2 ** (this.viewState.zoom - zoom);
    this.setView({ target: [x + (target[0] - x) * ratio, y + (target[1] - y) * ratio], zoom });
  }

  getSize(): [number, number] {
    return this.size;
  }

  /** Returns the pixel of a map position. */
  project(x: number, y: number): [number, number] {
    const { target, zoom } = this.viewState;
    return [this.size[0] / 2 + (x - target[0]) * 2 ** zoom, this.size[1] / 2 - (y - target[1]) * 2 ** zoom];
  }

  /** Returns the bus, or else the branch, nearest to a pixel. A search is faster than a GPU read-back. */
  findElementAt(pixelX: number, pixelY: number): ElementRef | undefined {
    const { zoom } = this.viewState;
    const [x, y] = this.unproject(pixelX, pixelY);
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

  private unproject(pixelX: number, pixelY: number): [number, number] {
    const { target, zoom } = this.viewState;
    return [target[0] + (pixelX - this.size[0] / 2) / 2 ** zoom, target[1] - (pixelY - this.size[1] / 2) / 2 ** zoom];
  }

  private panBy(pixelsX: number, pixelsY: number): void {
    const target = this.unproject(this.size[0] / 2 - pixelsX, this.size[1] / 2 - pixelsY);
    this.setView({ target, zoom: this.viewState.zoom });
  }

  private setView(viewState: ViewState, fittedBounds?: Bounds): void {
    this.viewState = { ...viewState };
    this.fittedBounds = fittedBounds;
    this.scene.setView(viewState.target, 2 ** viewState.zoom, this.model.spacingKm, this.size);
    this.listener.onViewChange();
  }

  private addControls(canvas: HTMLCanvasElement): void {
    let drag: { x: number; y: number; hasMoved: boolean } | undefined;
    canvas.onpointerdown = (event) => {
      if (event.button !== 0 || !event.isPrimary) return;
      canvas.setPointerCapture(event.pointerId);
      drag = { x: event.clientX, y: event.clientY, hasMoved: false };
    };
    canvas.onpointermove = ({ clientX: x, clientY: y, isPrimary }) => {
      if (!drag || !isPrimary || (!drag.hasMoved && Math.hypot(x - drag.x, y - drag.y) < DRAG_THRESHOLD_PIXELS)) return;
      this.panBy(x - drag.x, y - drag.y);
      drag = { x, y, hasMoved: true };
    };
    canvas.onpointerup = (event) => {
      if (drag && !drag.hasMoved) this.listener.onClick(this.findElementAt(event.offsetX, event.offsetY));
      drag = undefined;
    };
    canvas.onpointercancel = () => (drag = undefined);
    canvas.onwheel = (event) => {
      event.preventDefault();
      const pixels = event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? event.deltaY : 40 * event.deltaY;
      this.zoomBy(-ZOOM_PER_WHEEL_PIXEL * pixels, [event.offsetX, event.offsetY]);
    };
    canvas.onkeydown = (event) => {
      const step = { ArrowLeft: [1, 0], ArrowRight: [-1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] }[event.key];
      if (step) this.panBy(step[0] * KEY_STEP_PIXELS, step[1] * KEY_STEP_PIXELS);
      else if (event.key === "+" || event.key === "-") this.zoomBy(event.key === "+" ? 0.5 : -0.5);
    };
  }
}
