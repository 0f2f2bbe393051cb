/** Panning, zooming and picking. */

import { type Bounds, computeBounds, type ElementRef, type GridModel } from "../data/model";
import type { View } from "./messages";

const PICK_RADIUS_PIXELS = 10;
const DRAG_THRESHOLD_PIXELS = 4;
const KEY_STEP_PIXELS = 80;
const PADDING_PIXELS = 30;
const ZOOM_PER_WHEEL_PIXEL = 0.004;
const MIN_GRID_PIXELS = 200;
const MAX_SPACING_PIXELS = 2000;
/** The map shows at least this many typical line lengths around an element. */
const MIN_SPAN = 16;

type Point = [number, number];

/** Returns the pixel of a map position. */
export function project({ center, pixelsPerKm, size }: View, x: number, y: number): Point {
  return [size[0] / 2 + (x - center[0]) * pixelsPerKm, size[1] / 2 - (y - center[1]) * pixelsPerKm];
}

function unproject({ center, pixelsPerKm, size }: View, pixelX: number, pixelY: number): Point {
  return [center[0] + (pixelX - size[0] / 2) / pixelsPerKm, center[1] - (pixelY - size[1] / 2) / pixelsPerKm];
}

/** Returns the bus, or else the branch, nearest to a pixel. */
export function findElementAt(model: GridModel, view: View, pixelX: number, pixelY: number): ElementRef | undefined {
  const [x, y] = unproject(view, pixelX, pixelY);
  const { busPositions, endBus } = model.geometry;
  let nearest: ElementRef | undefined;
  let nearestDistance2 = (PICK_RADIUS_PIXELS / view.pixelsPerKm) ** 2;
  for (let index = 0; index < busPositions.length / 2; index++) {
    const distance2 = (busPositions[2 * index] - x) ** 2 + (busPositions[2 * index + 1] - y) ** 2;
    if (distance2 < nearestDistance2) [nearest, nearestDistance2] = [{ kind: "bus", index }, distance2];
  }
  if (nearest) return nearest;
  for (let index = 0; index < endBus.length / 2; index++) {
    const from = 2 * endBus[2 * index];
    const to = 2 * endBus[2 * index + 1];
    const offsetX = x - busPositions[from];
    const offsetY = y - busPositions[from + 1];
    const spanX = busPositions[to] - busPositions[from];
    const spanY = busPositions[to + 1] - busPositions[from + 1];
    const fraction = Math.min(1, Math.max(0, (offsetX * spanX + offsetY * spanY) / (spanX ** 2 + spanY ** 2)));
    const distance2 = (offsetX - fraction * spanX) ** 2 + (offsetY - fraction * spanY) ** 2;
    if (distance2 < nearestDistance2) [nearest, nearestDistance2] = [{ kind: "branch", index }, distance2];
  }
  return nearest;
}

interface Listener {
  onViewChange(view: View): void;
  onClick(pixelX: number, pixelY: number): void;
}

export class Viewport {
  private view: View;
  private readonly bounds: Bounds;
  private readonly gridSpanKm: number;
  private readonly resizeObserver: ResizeObserver;
  /** What stays in view when the map is resized, until the operator moves it. */
  private fittedBounds?: Bounds;

  constructor(
    element: HTMLElement,
    private readonly model: GridModel,
    private readonly listener: Listener,
  ) {
    const measureSize = (): Point => [Math.max(1, element.clientWidth), Math.max(1, element.clientHeight)];
    const [minX, minY, maxX, maxY] = (this.bounds = computeBounds(model.geometry.busPositions));
    this.gridSpanKm = Math.max(maxX - minX, maxY - minY, model.spacingKm);
    this.view = { center: [0, 0], pixelsPerKm: 1, size: measureSize(), pixelRatio: devicePixelRatio };
    this.resizeObserver = new ResizeObserver(() => {
      if (measureSize().join() === this.view.size.join()) return;
      this.view = { ...this.view, size: measureSize() };
      if (this.fittedBounds) this.showBounds(this.fittedBounds);
      else this.moveTo(this.view.center, this.view.pixelsPerKm);
    });
    this.resizeObserver.observe(element);
    this.addControls(element);
    this.showAll();
  }

  destroy(): void {
    this.resizeObserver.disconnect();
  }

  showAll(): void {
    this.showBounds(this.bounds);
  }

  showBounds(bounds: Bounds): void {
    const [minX, minY, maxX, maxY] = bounds;
    const minSpanKm = Math.min(MIN_SPAN * this.model.spacingKm, this.gridSpanKm / 2);
    const scales = [maxX - minX, maxY - minY].map(
      (spanKm, axis) => Math.max(this.view.size[axis] - PADDING_PIXELS, 1) / Math.max(spanKm, minSpanKm),
    );
    this.moveTo([(minX + maxX) / 2, (minY + maxY) / 2], Math.min(...scales));
    this.fittedBounds = bounds;
  }

  /** Doubles the scale `step` times, and keeps the position under `pixel` where it is. */
  zoomBy(step: number, pixel: Point = [this.view.size[0] / 2, this.view.size[1] / 2]): void {
    const { center, pixelsPerKm } = this.view;
    const [minScale, maxScale] = [MIN_GRID_PIXELS / this.gridSpanKm, MAX_SPACING_PIXELS / this.model.spacingKm];
    const scale = Math.min(maxScale, Math.max(minScale, pixelsPerKm * 2 ** step));
    const [x, y] = unproject(this.view, ...pixel);
    this.moveTo([x + ((center[0] - x) * pixelsPerKm) / scale, y + ((center[1] - y) * pixelsPerKm) / scale], scale);
  }

  private panBy(pixelsX: number, pixelsY: number): void {
    const { size, pixelsPerKm } = this.view;
    this.moveTo(unproject(this.view, size[0] / 2 - pixelsX, size[1] / 2 - pixelsY), pixelsPerKm);
  }

  private moveTo(center: Point, pixelsPerKm: number): void {
    this.fittedBounds = undefined;
    this.view = { center, pixelsPerKm, size: this.view.size, pixelRatio: devicePixelRatio };
    this.listener.onViewChange(this.view);
  }

  private addControls(element: HTMLElement): void {
    let drag: { x: number; y: number; hasMoved: boolean } | undefined;
    element.onpointerdown = (event) => {
      if (event.button !== 0 || !event.isPrimary) return;
      element.setPointerCapture(event.pointerId);
      drag = { x: event.clientX, y: event.clientY, hasMoved: false };
    };
    element.onpointermove = ({ clientX: x, clientY: y, isPrimary }) => {
      if (!drag || !isPrimary || (!drag.hasMoved && Math.hypot(x - drag.x, y - drag.y) < DRAG_THRESHOLD_PIXELS)) return;
      this.panBy(x - drag.x, y - drag.y);
      drag = { x, y, hasMoved: true };
    };
    element.onpointerup = (event) => {
      if (drag && !drag.hasMoved) this.listener.onClick(event.offsetX, event.offsetY);
      drag = undefined;
    };
    element.onpointercancel = () => (drag = undefined);
    element.onwheel = (event) => {
      event.preventDefault();
      const pixels = event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? event.deltaY : 40 * event.deltaY;
      this.zoomBy(-ZOOM_PER_WHEEL_PIXEL * pixels, [event.offsetX, event.offsetY]);
    };
    element.onkeydown = (event) => {
      const step = { ArrowLeft: [1, 0], ArrowRight: [-1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] }[event.key];
      if (step) this.panBy(step[0] * KEY_STEP_PIXELS, step[1] * KEY_STEP_PIXELS);
      else if (event.key === "+" || event.key === "-") this.zoomBy(event.key === "+" ? 0.5 : -0.5);
    };
  }
}
