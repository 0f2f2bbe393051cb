/** The decoder thread: turns the encoded areas of a version into columns, map geometry and ranked lists. */

import { findDifferences, findViolations, summarizeState } from "./data/analysis";
import { type AreaLists, type Image, restoreArea, unpackImage } from "./data/codec";
import {
  type DecodeRequest,
  type DecodeResponse,
  type DecodeResult,
  type Ranking,
  type SetupRequest,
} from "./data/messages";
import type { Geometry } from "./data/model";
import { applySimulation } from "./data/simulatedState";
import type { EncodedVersion } from "./data/update";
import { GridState, type RowCounts } from "./data/state";
import { MapClassifier } from "./map/classify";

function truncate<T>(items: T[], length: number): Ranking<T> {
  return { items: items.slice(0, length), count: items.length };
}

class VersionDecoder {
  private readonly keyframes: Image[] = [];
  private readonly classifier: MapClassifier;
  private readonly areaCount: number;

  constructor(private readonly geometry: Geometry) {
    this.classifier = new MapClassifier(geometry);
    this.areaCount = geometry.busStart.length - 1;
  }

  decode({
    keyframes,
    deltas,
    comparison,
    simulated,
    listLength,
    layer,
    ageS,
    reusableBuffer,
  }: DecodeRequest): DecodeResult {
    keyframes.forEach((keyframe, area) => keyframe && (this.keyframes[area] = unpackImage(keyframe)));
    const lists: AreaLists = { rejections: [], settings: [] };
    const { rejections, settings } = lists;
    const state = this.restoreState((area) => this.keyframes[area], deltas, lists, reusableBuffer);
    if (simulated) applySimulation(state, this.geometry, simulated);
    const restore = (other: EncodedVersion) =>
      this.restoreState((area) => unpackImage(other.keyframes[area]), other.deltas, { rejections: [], settings: [] });
    const revised = comparison?.revision ? restore(comparison.revision) : state;
    const differences = comparison ? findDifferences(restore(comparison.baseline), revised, this.geometry) : [];
    const rejectionPairs = new Int32Array(2 * rejections.length);
    rejections.forEach(({ sensorIndex, reason }, row) => rejectionPairs.set([sensorIndex, reason], 2 * row));
    return {
      buffer: state.buffer,
      counts: this.getFirstRows(this.areaCount),
      mapChanges: this.classifier.classify(state, layer, ageS, differences, simulated),
      summary: summarizeState(state, this.geometry, ageS),
      violations: truncate(findViolations(state, this.geometry), listLength),
      // The oldest rejections are the persistent faults, and keep the list still.
      rejections: truncate(
        rejections.sort((left, right) => left.sinceMs - right.sinceMs),
        listLength,
      ),
      differences: truncate(differences, listLength),
      rejectionPairs,
      settings: new Float64Array(settings),
    };
  }

  private getFirstRows(area: number): RowCounts {
    const { busStart, branchStart, breakerStart } = this.geometry;
    return { bus: busStart[area], branch: branchStart[area], breaker: breakerStart[area] };
  }

  private restoreState(
    getKeyframe: (area: number) => Image,
    deltas: Uint8Array[],
    lists: AreaLists,
    buffer?: ArrayBuffer,
  ): GridState {
    const state = new GridState(this.getFirstRows(this.areaCount), buffer);
    for (let area = 0; area < this.areaCount; area++) {
      restoreArea(unpackImage(deltas[area], getKeyframe(area)), state, this.getFirstRows(area), lists);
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
