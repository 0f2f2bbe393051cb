/** The page's handle on the drawing thread, and the canvas that shows its frames. */

import type { DrawRequest, DrawResponse, View } from "./messages";
import type { MapGeometry } from "./symbols";

export class MapRenderer {
  readonly canvas = document.createElement("canvas");
  /** The view of the frame on the canvas. */
  shownView?: View;
  hasFailed = false;
  private readonly context = this.canvas.getContext("bitmaprenderer", { alpha: false })!;
  private readonly worker = new Worker("/static/drawWorker.js");
  private view?: View;
  private spacingKm = 1;
  private changes: MapGeometry = {};
  private lastFrame = Promise.resolve();
  private queuedFrame?: Promise<void>;
  private isWorkerDead = false;
  private receiveFrame?: (bitmap: DrawResponse) => void;

  constructor() {
    this.worker.onmessage = ({ data }: MessageEvent<DrawResponse>) => this.receiveFrame?.(data);
    this.worker.onerror = () => {
      this.isWorkerDead = true;
      this.receiveFrame?.(null);
    };
  }

  setView(view: View, spacingKm: number): Promise<void> {
    [this.view, this.spacingKm] = [view, spacingKm];
    return this.requestFrame();
  }

  /**
   * Resolves in the task that puts a frame with `changes` on the canvas. What the caller then does to the page is
   * painted together with that frame.
   */
  async draw(changes: MapGeometry): Promise<void> {
    if (!Object.keys(changes).length && !this.hasFailed) return;
    Object.assign(this.changes, changes);
    await this.requestFrame();
  }

  /** Requests that arrive while a frame is being drawn share the next one. */
  private requestFrame(): Promise<void> {
    this.queuedFrame ??= this.lastFrame = this.lastFrame.then(async () => {
      this.queuedFrame = undefined;
      const { view, spacingKm, changes } = this;
      if (!view) return;
      this.changes = {};
      const bitmap = await new Promise<DrawResponse>((resolve) => {
        this.receiveFrame = resolve;
        const transfer = Object.values(changes).map((positions) => positions.buffer);
        if (this.isWorkerDead) resolve(null);
        else this.worker.postMessage({ view, spacingKm, changes } satisfies DrawRequest, transfer);
      });
      // A failure clears the canvas, because a map that has stopped would look current.
      this.context.transferFromImageBitmap(bitmap);
      this.hasFailed = !bitmap;
      if (view === this.shownView) return;
      Object.assign(this.canvas.style, { width: `${view.size[0]}px`, height: `${view.size[1]}px` });
      this.shownView = view;
    });
    return this.queuedFrame;
  }
}
