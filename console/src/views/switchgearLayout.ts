/**
 * Lays out one voltage level: its busbars above each other, and on both sides of them a tree of switches for each bay.
 * A bus without switches is a level with one busbar. Coordinates count from the left end of the first busbar.
 */

import type { GridModel } from "../data/model";

/** Columns lie on a grid. Between two busbars those of both sides meet, so the upper side's are shifted by half of it. */
const GRID = 24;
const BAY_WIDTH = 7 * GRID;
const LEG_WIDTH = 2 * GRID;
const BAY_INSET = 36;
const BUSBAR_PITCH = 42;
const SWITCH_PITCH = 36;
const LANE_PITCH = 10;

/** -1 is upwards, and 1 downwards. */
export type Direction = -1 | 1;

/** Where a branch or an injection leaves the level. */
export interface Bay {
  /** The branch end; undefined for the bus's injection or shunt. */
  end?: number;
  bus: number;
  x: number;
  y: number;
  direction: Direction;
  /** Whether the branch's other end is in this substation too. */
  isInternal: boolean;
}

export interface Point {
  x: number;
  y: number;
}

/** A node's conductors, as polylines, and the dots at which they join. */
export interface Wiring {
  bus: number;
  lines: Point[][];
  junctions: Point[];
}

export interface LevelLayout {
  width: number;
  /** The extent of the switches, without the bays. */
  top: number;
  bottom: number;
  busbars: (Point & { bus: number; width: number })[];
  switches: (Point & { branch: number })[];
  wirings: Wiring[];
  bays: Bay[];
}

/** A node that is no busbar, in the breadth-first tree from the busbars. */
interface TreeNode {
  bus: number;
  depth: number;
  /** This node's end of the switch that leads to its parent. */
  end: number;
  children: TreeNode[];
  /** This node's ends of the switches that the tree lacks: those to further busbars, and those that close a loop. */
  legs: number[];
  loops: number[];
}

/** Returns the roots of the trees, in groups whose trees switches join without passing a busbar. */
function findCells(model: GridModel, busbars: number[]): TreeNode[][] {
  const { endBus } = model.geometry;
  const nodes = new Map<number, TreeNode>();
  const cells = new Map<number, TreeNode[]>();
  const addNode = (end: number, depth: number) => {
    nodes.set(endBus[end], { bus: endBus[end], depth, end, children: [], legs: [], loops: [] });
    return nodes.get(endBus[end])!;
  };
  for (const end of busbars.flatMap((bus) => model.getSwitchEnds(bus))) {
    const bus = endBus[end ^ 1];
    if (nodes.has(bus)) nodes.get(bus)!.legs.push(end ^ 1);
    else if (!busbars.includes(bus)) cells.set(bus, [addNode(end ^ 1, 1)]);
  }
  for (const node of nodes.values()) {
    for (const end of model.getSwitchEnds(node.bus)) {
      const bus = endBus[end ^ 1];
      if (end === node.end || busbars.includes(bus)) continue;
      if (nodes.has(bus)) node.loops.push(end);
      else {
        node.children.push(addNode(end ^ 1, node.depth + 1));
        cells.set(bus, cells.get(node.bus)!);
      }
      const [own, other] = [cells.get(node.bus)!, cells.get(bus)!];
      if (own === other) continue;
      own.push(...other);
      for (const [member, cell] of cells) if (cell === other) cells.set(member, own);
    }
  }
  return [...new Set(cells.values())];
}

function listNodes(node: TreeNode): TreeNode[] {
  return [node, ...node.children.flatMap(listNodes)];
}

class LevelBuilder {
  readonly layout: LevelLayout = { width: 0, top: 0, bottom: 0, busbars: [], switches: [], wirings: [], bays: [] };
  private readonly wirings = new Map<number, Wiring>();
  /** The first free x on each side. */
  private readonly cursors = { [-1]: 0, [1]: 0 };
  /** By the end of a switch that closes a loop: where that end leaves its node. */
  private readonly loopStarts = new Map<number, Point>();
  private laneCount = 0;

  constructor(
    private readonly model: GridModel,
    private readonly busbars: number[],
    private readonly bays: Bay[],
  ) {
    this.layout.bottom = BUSBAR_PITCH * (busbars.length - 1);
  }

  build(): LevelLayout {
    const { model, busbars, layout, bays } = this;
    for (const bay of bays.filter(({ bus }) => busbars.includes(bus))) {
      this.placeBay(bay, bay.direction, this.getBusbarY(bay.bus));
      if (busbars.length > 1) this.getWiring(bay.bus).junctions.push({ x: bay.x, y: bay.y });
    }
    const cells = findCells(model, busbars).map((cell) => {
      const members = cell.flatMap(listNodes).map(({ bus }) => bus);
      const directions = bays.filter(({ bus }) => members.includes(bus)).map(({ direction }) => direction);
      const sum = directions.reduce((total, direction) => total + direction, 0);
      return { cell, sum, isCrossing: Math.abs(sum) < directions.length };
    });
    for (const { cell, sum, isCrossing } of cells.sort((left, right) => +right.isCrossing - +left.isCrossing)) {
      if (isCrossing) this.alignSides();
      const direction = sum < 0 || (sum === 0 && this.cursors[-1] < this.cursors[1]) ? -1 : 1;
      this.laneCount = 0;
      for (const root of cell) this.placeLeg(root.end, this.placeNode(root, direction), direction);
    }
    for (const end of busbars.flatMap((bus) => model.getSwitchEnds(bus))) {
      if (end & 1 || !busbars.includes(model.geometry.endBus[end ^ 1])) continue;
      const direction = this.cursors[-1] < this.cursors[1] ? -1 : 1;
      const [x, y] = [this.takeColumn(direction, LEG_WIDTH), this.getDepthY(1, direction)];
      const foot = { x: this.takeColumn(direction, LEG_WIDTH), y: this.getBusbarY(model.geometry.endBus[end]) };
      this.placeLeg(end, x, direction);
      this.addLine(model.geometry.endBus[end], { x, y }, { x: foot.x, y }, foot).junctions.push(foot);
    }
    for (const bay of bays) {
      const start = { x: bay.x, y: bay.y };
      bay.y = bay.direction < 0 ? layout.top : layout.bottom;
      if (bay.y !== start.y) this.addLine(bay.bus, start, { x: bay.x, y: bay.y });
    }
    layout.width = Math.max(this.cursors[-1], this.cursors[1], BAY_WIDTH) + GRID / 2;
    layout.busbars = busbars.map((bus) => ({ bus, x: 0, y: this.getBusbarY(bus), width: layout.width }));
    return { ...layout, bays, wirings: [...this.wirings.values()] };
  }

  private getBusbarY(bus: number): number {
    return BUSBAR_PITCH * this.busbars.indexOf(bus);
  }

  /** Also extends the level to that depth. */
  private getDepthY(depth: number, direction: Direction): number {
    const y = (direction < 0 ? 0 : BUSBAR_PITCH * (this.busbars.length - 1)) + direction * (6 + depth * SWITCH_PITCH);
    this.layout.top = Math.min(this.layout.top, y);
    this.layout.bottom = Math.max(this.layout.bottom, y);
    return y;
  }

  private alignSides(): void {
    this.cursors[-1] = this.cursors[1] = Math.max(this.cursors[-1], this.cursors[1]);
  }

  private takeColumn(direction: Direction, width: number): number {
    const shift = direction < 0 && this.busbars.length > 1 ? GRID / 2 : 0;
    return (this.cursors[direction] += width) - width + BAY_INSET + shift;
  }

  private getWiring(bus: number): Wiring {
    if (!this.wirings.has(bus)) this.wirings.set(bus, { bus, lines: [], junctions: [] });
    return this.wirings.get(bus)!;
  }

  private addLine(bus: number, ...points: Point[]): Wiring {
    this.getWiring(bus).lines.push(points);
    return this.getWiring(bus);
  }

  /** A bay that leaves on the other side crosses the busbars, so its column must be free on both. */
  private placeBay(bay: Bay, side: Direction, y: number): number {
    const isCrossing = bay.direction !== side;
    if (isCrossing) this.alignSides();
    bay.x = this.takeColumn(bay.direction, BAY_WIDTH);
    bay.y = y;
    if (isCrossing) this.takeColumn(-bay.direction as Direction, LEG_WIDTH);
    return bay.x;
  }

  /** Draws the switch of `end` in the column `x`, from `parentY` to the row `depth` of the node that has `end`. */
  private placeSwitch(end: number, x: number, parentY: number, depth: number, direction: Direction): void {
    const y = this.getDepthY(depth, direction);
    const symbol = { x, y: y - (direction * SWITCH_PITCH) / 2 };
    this.layout.switches.push({ ...symbol, branch: end >> 1 });
    this.addLine(this.model.geometry.endBus[end ^ 1], { x, y: parentY }, symbol);
    this.addLine(this.model.geometry.endBus[end], symbol, { x, y });
  }

  /** Draws a switch whose other end is at a busbar. */
  private placeLeg(end: number, x: number, direction: Direction): void {
    const busbar = this.model.geometry.endBus[end ^ 1];
    this.placeSwitch(end, x, this.getBusbarY(busbar), 1, direction);
    this.getWiring(busbar).junctions.push({ x, y: this.getBusbarY(busbar) });
  }

  /** The second end to be placed draws the switch, and a lane back to the first. */
  private placeLoop(end: number, node: TreeNode, direction: Direction): number {
    const start = { x: this.takeColumn(direction, LEG_WIDTH), y: this.getDepthY(node.depth, direction) };
    const other = this.loopStarts.get(end ^ 1);
    this.loopStarts.set(end, start);
    if (!other) return start.x;
    this.placeSwitch(end ^ 1, start.x, start.y, node.depth + 1, direction);
    const corner = { x: start.x, y: this.getDepthY(node.depth + 1, direction) };
    const y = this.getDepthY(node.depth + 1 + ((1 + this.laneCount++) * LANE_PITCH) / SWITCH_PITCH, direction);
    this.addLine(this.model.geometry.endBus[end ^ 1], corner, { x: start.x, y }, { x: other.x, y }, other);
    return start.x;
  }

  /** Returns the column in which the node's parent joins it. */
  private placeNode(node: TreeNode, direction: Direction): number {
    const y = this.getDepthY(node.depth, direction);
    // Loops that are open to the left come first and the others last, so that their lanes cross no bay.
    const rankLoops = (ends: number[]) =>
      ends.some((end) => this.loopStarts.has(end ^ 1)) ? -1 : Math.sign(ends.length);
    const placeChild = (child: TreeNode) => {
      const x = this.placeNode(child, direction);
      this.placeSwitch(child.end, x, y, child.depth, direction);
      return x;
    };
    const ownBays = this.bays.filter(({ bus }) => bus === node.bus);
    const items = [
      ...node.children.map((child) => ({
        rank: rankLoops(listNodes(child).flatMap(({ loops }) => loops)),
        place: () => placeChild(child),
      })),
      ...node.loops.map((end) => ({ rank: rankLoops([end]), place: () => this.placeLoop(end, node, direction) })),
      ...ownBays
        .filter((bay) => bay.direction === direction)
        .map((bay) => ({ rank: 0, place: () => this.placeBay(bay, direction, y) })),
    ];
    if (!items.length) items.push({ rank: 0, place: () => this.takeColumn(direction, LEG_WIDTH) });
    const columns = node.legs.map((end) => {
      const x = this.takeColumn(direction, LEG_WIDTH);
      this.placeLeg(end, x, direction);
      return x;
    });
    const placed = new Map(items.toSorted((left, right) => left.rank - right.rank).map((item) => [item, item.place()]));
    columns.push(...placed.values());
    for (const bay of ownBays) if (bay.direction !== direction) columns.push(this.placeBay(bay, direction, y));
    const [left, right] = [Math.min(...columns), Math.max(...columns)];
    const x = placed.get(items[0])!;
    if (left < right) {
      const forks = columns.filter((column) => column === x || (left < column && column < right));
      this.addLine(node.bus, { x: left, y }, { x: right, y }).junctions.push(...forks.map((x) => ({ x, y })));
    }
    return x;
  }
}

/** `buses` are those that switches join. It sets the coordinates of `bays`. */
export function layOutLevel(model: GridModel, buses: number[], bays: Bay[]): LevelLayout {
  return new LevelBuilder(
    model,
    buses.filter((bus) => model.geometry.isBusbar[bus]),
    bays,
  ).build();
}
