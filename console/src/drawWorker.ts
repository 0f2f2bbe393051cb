/** The drawing thread. Without a GPU a frame takes a tenth of a second, which must not hold up the page's timer. */

import type { DrawRequest, DrawResponse } from "./map/messages";
import { MapScene } from "./map/scene";
import type { MapGeometry } from "./map/symbols";

const RETRY_INTERVAL_MS = 5000;

const geometry: MapGeometry = {};
let retryAtMs = 0;

function createScene(): MapScene | undefined {
  if (performance.now() < retryAtMs) return undefined;
  try {
    return new MapScene();
  } catch {
    retryAtMs = performance.now() + RETRY_INTERVAL_MS;
    return undefined;
  }
}

let scene = createScene();

self.onmessage = ({ data: { view, spacingKm, changes } }: MessageEvent<DrawRequest>) => {
  Object.assign(geometry, changes);
  if (!scene || scene.isLost) scene = createScene();
  const bitmap: DrawResponse = scene?.draw(geometry, view, spacingKm) ?? null;
  self.postMessage(bitmap, { transfer: bitmap ? [bitmap] : [] });
};
