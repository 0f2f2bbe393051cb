/** The messages between the page and the decoder thread. */

import type { Layer, MapGeometry } from "../map/symbols";
import type { Difference, Summary, Violation } from "./analysis";
import type { Rejection } from "./codec";
import type { Geometry } from "./model";
import type { SimulatedChanges } from "./simulatedState";
import type { RowCounts } from "./state";
import type { EncodedVersion } from "./update";

export interface SetupRequest {
  geometry: Geometry;
}

/** Two states of one instant and model: as it was shown, and as it is known later. */
export interface Comparison {
  baseline: EncodedVersion;
  /** Undefined if that is the decoded state itself. */
  revision?: EncodedVersion;
}

export interface DecodeOptions {
  comparison?: Comparison;
  simulated?: SimulatedChanges;
  /** The number of items of each ranked list to return. */
  listLength: number;
  layer: Layer;
  /** Added to the age of breaker evidence. */
  ageS: number;
  /** The buffer of a state that is no longer displayed. */
  reusableBuffer?: ArrayBuffer;
}

export interface DecodeRequest extends DecodeOptions {
  /** Undefined where the area's keyframe is that of the previous request. */
  keyframes: (Uint8Array | undefined)[];
  deltas: Uint8Array[];
}

/** The first `listLength` items of a ranked list. */
export interface Ranking<T> {
  items: T[];
  count: number;
}

export interface DecodeResult {
  buffer: ArrayBuffer;
  counts: RowCounts;
  mapChanges: MapGeometry;
  summary: Summary;
  violations: Ranking<Violation>;
  rejections: Ranking<Rejection>;
  differences: Ranking<Difference>;
  /** Every rejected sensor's index and reason, in pairs. */
  rejectionPairs: Int32Array;
  /** For `selectSettings`. */
  settings: Float64Array;
}

export type DecodeResponse = DecodeResult | { error: string };
