/** The decoder thread: turns the encoded areas of a version into columns, map geometry and ranked lists. */

import { findDifferences, findViolations, summarizeState } from "./data/analysis";
import { type Image, type Rejection, restoreArea, unpackImage } from "./data/codec";
import {
  type DecodeRequest,
  type DecodeResponse,
  type DecodeResult,
  MAX_LIST_LENGTH,
  type Ranking,
  type SetupRequest,
} from "./data/messages";
import type { Geometry } from "./data/model";
import { GridState, type RowCounts } from "./data/state";
import { MapClassifier } from "./map/classify";

function truncate<T>(items: T[]): Ranking<T> {
  return { items: items.slice(0, MAX_LIST_LENGTH), count: items.length };
}

class VersionDecoder {
  private readonly keyframes: Image[] = [];
  private readonly classifier: MapClassifier;
  private readonly areaCount: number;

  constructor(private readonly geometry: Geometry) {
    this.classifier = new MapClassifier(geometry);
    this.areaCount = geometry.busStart.length - 1;
  }

  decode({ keyframes, deltas, baseline, layer, ageS, reusableBuffer }: DecodeRequest): DecodeResult {
    keyframes.forEach((keyframe, area) => keyframe && (this.keyframes[area] = unpackImage(keyframe)));
    const rejections: Rejection[] = [];
    const state = this.restoreState((area) => this.keyframes[area], deltas, rejections, reusableBuffer);
    const before = baseline && this.restoreState((area) => unpackImage(baseline.keyframes[area]), baseline.deltas, []);
    const differences = before ? findDifferences(before, state, this.geometry) : [];
    const rejectionPairs = new Int32Array(2 * rejections.length);
    rejections.forEach(({ sensorIndex, reason }, row) => rejectionPairs.set([sensorIndex, reason], 2 * row));
    return {
      buffer: state.buffer,
      counts: this.getFirstRows(this.areaCount),
      mapChanges: this.classifier.classify(state, layer, ageS, differences),
      summary: summarizeState(state, this.geometry, ageS),
      violations: truncate(findViolations(state, this.geometry)),
      // The oldest rejections are the persistent faults, and keep the list still.
      rejections: truncate(rejections.sort((left, right) => left.sinceMs - right.sinceMs)),
      differences: truncate(differences),
      rejectionPairs,
    };
  }

  private getFirstRows(area: number): RowCounts {
    const { busStart, branchStart, breakerStart } = this.geometry;
    return { bus: busStart[area], branch: branchStart[area], breaker: breakerStart[area] };
  }

  private restoreState(
    getKeyframe: (area: number) => Image,
    deltas: Uint8Array[],
    rejections: Rejection[],
    buffer?: ArrayBuffer,
  ): GridState {
    const state = new GridState(this.getFirstRows(this.areaCount), buffer);
    for (let area = 0; area < this.areaCount; area++) {
      restoreArea(unpackImage(deltas[area], getKeyframe(area)), state, this.getFirstRows(area), rejections);
    }
    return state;
  }
}

let decoder: VersionDecoder;

self.onmessage = ({ data }: MessageEvent<SetupRequest | DecodeRequest>) => {
  if ("geometry" in data) {
    decoder = new VersionDecoder(data.geometry);
    return;
  }
  try {
    const result = decoder.decode(data);
    const transfer = [result.buffer, ...Object.values(result.mapChanges).map((positions) => positions.buffer)];
    self.postMessage(result satisfies DecodeResponse, { transfer });
  } catch (error) {
    self.postMessage({ error: String(error) } satisfies DecodeResponse);
  }
};
