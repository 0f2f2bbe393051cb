/** The messages between the page and the drawing thread. */

import type { MapGeometry } from "./symbols";

export interface View {
  center: [number, number];
  pixelsPerKm: number;
  /** In CSS pixels. */
  size: [number, number];
  pixelRatio: number;
}

export interface DrawRequest {
  view: View;
  /** The median length of a line. */
  spacingKm: number;
  changes: MapGeometry;
}

/** Null if the map cannot be drawn. */
export type DrawResponse = ImageBitmap | null;
