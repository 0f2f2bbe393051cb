/** Lays out a substation's one-line diagram: rows of busbars from the highest voltage down, with a bay per connection. */

import { BranchKind, type GridModel } from "../data/model";

export const BAY_WIDTH = 176;
export const BREAKER_OFFSET = 30;
export const FEEDER_LENGTH = 96;
const LINK_STUB_LENGTH = 84;
const FEEDER_SPACE = 145;
const LANE_HEIGHT = 16;
const BUS_LABEL_WIDTH = 170;
const MARGIN = 24;
const OVERLAP_SHIFT = 44;

export interface Bay {
  /** The branch end; undefined for the bus's injection. */
  end?: number;
  bus: number;
  x: number;
  y: number;
  /** -1 if the bay extends upwards from its busbar, and 1 if downwards. */
  direction: number;
  /** Whether the branch's other end is in this substation too. */
  isInternal: boolean;
}

export interface Busbar {
  bus: number;
  x: number;
  y: number;
  width: number;
}

export interface Link {
  branch: number;
  path: string;
  /** Where a transformer's symbol goes. */
  x: number;
  y: number;
}

export interface DiagramLayout {
  width: number;
  height: number;
  busbars: Busbar[];
  bays: Bay[];
  links: Link[];
}

/**
 * Returns each bus's row: its distance in branches, couplers excepted, from the highest voltage. A connection then
 * never skips a row, and so never runs through another busbar.
 */
function assignRows(model: GridModel, buses: number[]): Map<number, number> {
  const {
    buses: { base_kv },
    branches,
  } = model.document;
  const rows = new Map<number, number>();
  for (const root of buses.toSorted((left, right) => base_kv[right] - base_kv[left])) {
    const queue: [bus: number, row: number][] = [[root, 0]];
    while (queue.length) {
      const [bus, row] = queue.shift()!;
      if (rows.has(bus) || !buses.includes(bus)) continue;
      rows.set(bus, row);
      for (const end of model.busEnds.get(bus)) {
        if (branches.kind[end >> 1] === BranchKind.coupler) queue.unshift([model.geometry.endBus[end ^ 1], row]);
        else queue.push([model.geometry.endBus[end ^ 1], row + 1]);
      }
    }
  }
  return rows;
}

/** Returns whether a link would descend to `bays` along the line that another link descends from its own bay. */
function hasOverlap(bays: Bay[], upperBays: Bay[]): boolean {
  const uppers = upperBays.filter((bay) => bay.isInternal && bay.direction > 0);
  return bays.some(
    (bay) =>
      bay.direction < 0 && uppers.some((upper) => Math.abs(upper.x - bay.x) < 20 && upper.end !== (bay.end! ^ 1)),
  );
}

export function layOutSubstation(model: GridModel, substation: number): DiagramLayout {
  const { substation_index, is_zero_injection } = model.document.buses;
  const { endBus } = model.geometry;
  const buses = model.substationBuses.get(substation);
  const rows = assignRows(model, buses);
  let upperBays: Bay[] = [];
  const layout: DiagramLayout = { width: 0, height: MARGIN, busbars: [], bays: [], links: [] };
  const laneYByBranch = new Map<number, number>();
  for (let row = 0; row <= Math.max(...rows.values()); row++) {
    const bays: Bay[] = [];
    const busbars: Busbar[] = [];
    let x = MARGIN;
    for (const bus of buses.filter((member) => rows.get(member) === row)) {
      const busBays: Bay[] = model.busEnds.get(bus).map((end) => {
        const isInternal = substation_index[endBus[end ^ 1]] === substation;
        const isUpward = isInternal ? rows.get(endBus[end ^ 1])! < row : row === 0;
        return { end, bus, x: 0, y: 0, direction: isUpward ? -1 : 1, isInternal };
      });
      busBays.sort((left, right) => Number(right.isInternal) - Number(left.isInternal));
      if (!is_zero_injection[bus]) busBays.push({ bus, x: 0, y: 0, direction: 1, isInternal: false });
      const sides = [-1, 1].map((direction) => busBays.filter((bay) => bay.direction === direction));
      const barX = x + BUS_LABEL_WIDTH;
      for (const side of sides) side.forEach((bay, slot) => (bay.x = barX + (slot + 0.35) * BAY_WIDTH));
      const width = BAY_WIDTH * Math.max(1, ...sides.map((side) => side.length));
      busbars.push({ bus, x: barX, y: 0, width });
      bays.push(...busBays);
      x = barX + width;
    }
    while (hasOverlap(bays, upperBays)) {
      for (const item of [...bays, ...busbars]) item.x += OVERLAP_SHIFT;
      x += OVERLAP_SHIFT;
    }
    upperBays = bays;
    const measureSide = (direction: number) => {
      const side = bays.filter((bay) => bay.direction === direction);
      return side.some((bay) => !bay.isInternal) ? FEEDER_SPACE : side.length ? LINK_STUB_LENGTH : 2 * MARGIN;
    };
    const y = layout.height + measureSide(-1);
    for (const item of [...bays, ...busbars]) item.y = y;
    layout.height = y + measureSide(1);
    for (const { end, isInternal, direction } of bays) {
      if (!isInternal || direction < 0 || laneYByBranch.has(end! >> 1)) continue;
      laneYByBranch.set(end! >> 1, layout.height);
      layout.height += LANE_HEIGHT;
    }
    layout.height += MARGIN;
    layout.width = Math.max(layout.width, x + 3 * MARGIN);
    layout.bays.push(...bays);
    layout.busbars.push(...busbars);
  }
  for (const [branch, laneY] of laneYByBranch) {
    const ends = layout.bays.filter((bay) => bay.end !== undefined && bay.end >> 1 === branch);
    const [upper, lower] = ends.sort((left, right) => left.y - right.y);
    const path = `M${upper.x} ${upper.y}V${laneY}H${lower.x}V${lower.y}`;
    const isLevel = upper.y === lower.y;
    const [x, y] = isLevel ? [(upper.x + lower.x) / 2, laneY] : [lower.x, lower.y - LINK_STUB_LENGTH - 8];
    layout.links.push({ branch, path, x, y });
  }
  return layout;
}
