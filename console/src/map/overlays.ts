/** Map geometry that depends on what the operator selected, and not on a version's values. */

import { type Bounds, computeBounds, type ElementRef, type GridModel } from "../data/model";
import { createSegments } from "./classify";
import type { MapGeometry } from "./symbols";

type Point = [number, number];

function getBusPositions(model: GridModel, buses: number[]): Float32Array {
  const { busPositions } = model.geometry;
  return new Float32Array(buses.flatMap((bus) => [busPositions[2 * bus], busPositions[2 * bus + 1]]));
}

function getAreaPositions(model: GridModel, area: number): Float32Array {
  const { busPositions, busStart } = model.geometry;
  return busPositions.subarray(2 * busStart[area], 2 * busStart[area + 1]);
}

function getElementPositions(model: GridModel, element: ElementRef): Float32Array {
  if (element.kind === "area") return getAreaPositions(model, element.index);
  if (element.kind === "branch") return createSegments(model.geometry, [element.index]);
  if (element.kind !== "substation") return getBusPositions(model, [model.getHomeBus(element)]);
  const { x_km, y_km } = model.document.substations;
  return Float32Array.of(x_km[element.index], y_km[element.index]);
}

export function getElementBounds(model: GridModel, elements: ElementRef[]): Bounds {
  return computeBounds(new Float32Array(elements.flatMap((element) => [...getElementPositions(model, element)])));
}

/** Returns the convex hull by the monotone chain algorithm. */
function computeHull(positions: Float32Array): Point[] {
  const points = Array.from({ length: positions.length / 2 }, (_, index): Point => {
    return [positions[2 * index], positions[2 * index + 1]];
  }).sort((left, right) => left[0] - right[0] || left[1] - right[1]);
  const buildChain = (ordered: Point[]) => {
    const chain: Point[] = [];
    for (const [x, y] of ordered) {
      while (chain.length > 1) {
        const [[x0, y0], [x1, y1]] = chain.slice(-2);
        if ((x1 - x0) * (y - y0) > (y1 - y0) * (x - x0)) break;
        chain.pop();
      }
      chain.push([x, y]);
    }
    return chain.slice(0, -1);
  };
  return [...buildChain(points), ...buildChain(points.toReversed())];
}

function createAreaOutlines(model: GridModel, areas: number[]): Float32Array {
  const hulls = areas.map((area) => computeHull(getAreaPositions(model, area)));
  const ends = hulls.flatMap((hull) => [...hull.slice(1), ...hull.slice(0, 1)]);
  return new Float32Array([...hulls.flat(2), ...ends.flat()]);
}

function createSelectionSegments(model: GridModel, element?: ElementRef): Float32Array {
  if (element?.kind === "area") return createAreaOutlines(model, [element.index]);
  if (element?.kind === "branch") return createSegments(model.geometry, [element.index]);
  if (element?.kind !== "breaker") return new Float32Array();
  const end = model.getBreakerEnd(element.index);
  return createSegments(model.geometry, [end >> 1], end & 1 ? [0.6, 1] : [0, 0.4]);
}

export interface Overlays {
  selection?: ElementRef;
  highlight?: ElementRef[];
  staleAreas: number[];
}

/** Returns the geometry of the overlays in which `next` differs from `previous`. */
export function createOverlayChanges(model: GridModel, next: Overlays, previous?: Overlays): MapGeometry {
  const changes: MapGeometry = {};
  if (!previous || next.selection !== previous.selection || next.highlight !== previous.highlight) {
    const findRows = (kind: string) =>
      next.highlight?.flatMap((item) => (item.kind === kind ? [item.index] : [])) ?? [];
    const isGateway = next.selection?.kind === "gateway";
    changes.selection = isGateway
      ? createSegments(model.geometry, findRows("branch"))
      : createSelectionSegments(model, next.selection);
    changes.highlight = getBusPositions(model, isGateway ? findRows("bus") : []);
  }
  if (next.staleAreas.join() !== previous?.staleAreas.join()) {
    changes.staleArea = createAreaOutlines(model, next.staleAreas);
  }
  return changes;
}
