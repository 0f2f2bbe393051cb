/** The static grid model, with the indices and map positions that the console derives from it. */

export interface ModelDocument {
  model_hash: string;
  areas: { bus_start: number[]; branch_start: number[]; breaker_start: number[]; gateway_start: number[] };
  buses: {
    id: number[];
    name: string[];
    substation_index: number[];
    base_kv: number[];
    min_voltage_pu: (number | null)[];
    max_voltage_pu: (number | null)[];
    is_zero_injection: boolean[];
    source_id?: string[];
    has_shunt?: boolean[];
  };
  branches: {
    id: number[];
    /** The identity that outlasts a renumbering. */
    key: number[];
    name: string[];
    kind: number[];
    from_bus_index: number[];
    to_bus_index: number[];
    rating_mva: (number | null)[];
    /** Null unless the rating is a current. */
    rating_voltage_pu: (number | null)[];
    to_rating_voltage_pu?: (number | null)[];
    is_from_closed: boolean[];
    is_to_closed: boolean[];
    source_id?: string[];
    switch_kind?: number[];
  };
  breakers: { id: string[]; branch_index: number[]; side: number[]; gateway_index: number[]; is_manual?: boolean[] };
  generators: { id: number[]; bus_index: number[] };
  /** A row for each step of each switched shunt. */
  shunts: { id: number[]; bus_index: number[] };
  substations: { name: string[]; x_km: number[]; y_km: number[] };
  gateway_ids: string[];
}

export const BranchKind = { line: 0, transformer: 1, coupler: 2 } as const;
const BRANCH_KIND_NAMES = ["Line", "Transformer", "Coupler"];
export const SwitchKind = { none: 0, unstated: 1, breaker: 2, disconnector: 3, loadBreakSwitch: 4 } as const;
const SWITCH_KIND_NAMES = ["", "Switch", "Breaker", "Disconnector", "Load-break switch"];

export type ElementKind = "substation" | "bus" | "branch" | "breaker" | "gateway" | "area";
export interface ElementRef {
  kind: ElementKind;
  index: number;
}

/** What the decoder thread needs of the model. A branch end is numbered 2 * branch index + side. */
export interface Geometry {
  busStart: Int32Array;
  branchStart: Int32Array;
  breakerStart: Int32Array;
  busPositions: Float32Array;
  /** 0 for the other nodes of a node-breaker substation, which the map does not show. */
  isBusbar: Uint8Array;
  minVoltage: Float32Array;
  maxVoltage: Float32Array;
  endBus: Int32Array;
  /** -1 where the end has no breaker. */
  endBreaker: Int32Array;
  isEndClosedInModel: Uint8Array;
  hasRating: Uint8Array;
  ratingMva: Float32Array;
  /** For each end; NaN unless the rating is a current. */
  ratingVoltage: Float32Array;
  isBackbone: Uint8Array;
  isSwitch: Uint8Array;
  /** For each end: whether a switch ends at its bus. */
  hasBay: Uint8Array;
}

/** Groups the rows 0..keys.length by key, in two flat arrays. */
class Groups {
  private readonly starts: Int32Array;
  private readonly rows: Int32Array;

  constructor(keys: ArrayLike<number>, keyCount: number) {
    this.starts = new Int32Array(keyCount + 1);
    this.rows = new Int32Array(keys.length);
    for (let row = 0; row < keys.length; row++) this.starts[keys[row] + 1]++;
    for (let key = 0; key < keyCount; key++) this.starts[key + 1] += this.starts[key];
    const next = this.starts.slice();
    for (let row = 0; row < keys.length; row++) this.rows[next[keys[row]]++] = row;
  }

  get(key: number): number[] {
    return Array.from(this.rows.subarray(this.starts[key], this.starts[key + 1]));
  }
}

export function findArea(starts: ArrayLike<number>, row: number): number {
  let [low, high] = [0, starts.length - 1];
  while (high - low > 1) {
    const middle = (low + high) >> 1;
    if (starts[middle] <= row) low = middle;
    else high = middle;
  }
  return low;
}

export type Bounds = [minX: number, minY: number, maxX: number, maxY: number];

export function computeBounds(positions: Float32Array): Bounds {
  const bounds: Bounds = [Infinity, Infinity, -Infinity, -Infinity];
  for (let index = 0; index < positions.length; index++) {
    const axis = index & 1;
    bounds[axis] = Math.min(bounds[axis], positions[index]);
    bounds[axis + 2] = Math.max(bounds[axis + 2], positions[index]);
  }
  return bounds;
}

/** As in gridtwin.protocol.names, a name that several elements share, as parallel circuits do, ends with the ID. */
function createDisplayNames(noun: string, names: string[], ids?: number[]): string[] {
  const counts = new Map<string, number>();
  for (const name of names) counts.set(name, (counts.get(name) ?? 0) + 1);
  return names.map((name, row) => {
    const id = ids?.[row] ?? row;
    return !name ? `${noun} ${id}` : counts.get(name) === 1 ? name : `${name} #${id}`;
  });
}

export class GridModel {
  readonly areaCount: number;
  readonly geometry: Geometry;
  readonly substationBuses: Groups;
  readonly busEnds: Groups;
  readonly busGenerators: Groups;
  /** The median length of a line, which scales symbols and zoom levels. */
  readonly spacingKm: number;
  private readonly names = new Map<ElementKind, string[]>();
  private readonly rowsById = new Map<ElementKind, Map<string, number>>();

  constructor(readonly document: ModelDocument) {
    const { areas, buses, branches, breakers, generators, substations } = document;
    this.areaCount = areas.bus_start.length - 1;
    const endBus = new Int32Array(2 * branches.id.length);
    const isEndClosedInModel = new Uint8Array(endBus.length);
    for (let branch = 0; branch < branches.id.length; branch++) {
      endBus[2 * branch] = branches.from_bus_index[branch];
      endBus[2 * branch + 1] = branches.to_bus_index[branch];
      isEndClosedInModel[2 * branch] = Number(branches.is_from_closed[branch]);
      isEndClosedInModel[2 * branch + 1] = Number(branches.is_to_closed[branch]);
    }
    const endBreaker = new Int32Array(endBus.length).fill(-1);
    breakers.branch_index.forEach((branch, breaker) => (endBreaker[2 * branch + breakers.side[breaker]] = breaker));
    this.substationBuses = new Groups(buses.substation_index, substations.name.length);
    this.busEnds = new Groups(endBus, buses.id.length);
    this.busGenerators = new Groups(generators.bus_index, buses.id.length);
    this.spacingKm = this.measureSpacing();
    const backboneKv = Float32Array.from(buses.base_kv).sort()[Math.floor(buses.id.length * 0.8)];
    const hasSwitch = new Uint8Array(buses.id.length);
    endBus.forEach((bus, end) => this.getSwitchKind(end >> 1) && (hasSwitch[bus] = 1));
    this.geometry = {
      busStart: Int32Array.from(areas.bus_start),
      branchStart: Int32Array.from(areas.branch_start),
      breakerStart: Int32Array.from(areas.breaker_start),
      busPositions: new Float32Array(2 * buses.id.length),
      isBusbar: new Uint8Array(buses.id.length),
      minVoltage: new Float32Array(buses.min_voltage_pu.map((limit) => limit ?? NaN)),
      maxVoltage: new Float32Array(buses.max_voltage_pu.map((limit) => limit ?? NaN)),
      endBus,
      endBreaker,
      isEndClosedInModel,
      hasRating: new Uint8Array(branches.rating_mva.map((rating) => Number(rating !== null))),
      ratingMva: new Float32Array(branches.rating_mva.map((rating) => rating ?? NaN)),
      ratingVoltage: new Float32Array(
        branches.id.flatMap((_, row) => {
          const fromVoltage = branches.rating_voltage_pu[row] ?? NaN;
          return [fromVoltage, branches.to_rating_voltage_pu?.[row] ?? fromVoltage];
        }),
      ),
      isBackbone: new Uint8Array(branches.from_bus_index.map((bus) => Number(buses.base_kv[bus] > backboneKv))),
      isSwitch: Uint8Array.from(branches.id, (_, branch) => Number(this.getSwitchKind(branch) > 0)),
      hasBay: Uint8Array.from(endBus, (bus) => hasSwitch[bus]),
    };
    for (let substation = 0; substation < substations.name.length; substation++) this.placeBuses(substation);
  }

  getBreakerEnd(breaker: number): number {
    return 2 * this.document.breakers.branch_index[breaker] + this.document.breakers.side[breaker];
  }

  getSwitchKind(branch: number): number {
    return this.document.branches.switch_kind?.[branch] ?? SwitchKind.none;
  }

  listBranchBreakers(branch: number): number[] {
    return [0, 1].map((side) => this.geometry.endBreaker[2 * branch + side]).filter((breaker) => breaker >= 0);
  }

  /** Returns the element that has the position: for the branch of a switch its breaker, and otherwise `element`. */
  resolveSwitch(element: ElementRef): ElementRef {
    const isSwitch = element.kind === "branch" && this.getSwitchKind(element.index);
    const [index] = isSwitch ? this.listBranchBreakers(element.index) : [];
    return index === undefined ? element : { kind: "breaker", index };
  }

  getSwitchEnds(bus: number): number[] {
    return this.busEnds.get(bus).filter((end) => this.getSwitchKind(end >> 1));
  }

  hasInjection(bus: number): boolean {
    return !this.document.buses.is_zero_injection[bus] || this.busGenerators.get(bus).length > 0;
  }

  hasShunt(bus: number): boolean {
    return this.document.buses.has_shunt?.[bus] ?? false;
  }

  /** Returns the substation's voltage levels: the sets of buses that switches can join. */
  listLevels(substation: number): number[][] {
    const remaining = new Set(this.substationBuses.get(substation));
    const levels: number[][] = [];
    for (const first of remaining) {
      const level = [first];
      remaining.delete(first);
      for (const bus of level) {
        const neighbours = this.getSwitchEnds(bus).map((end) => this.geometry.endBus[end ^ 1]);
        level.push(...neighbours.filter((neighbour) => remaining.delete(neighbour)));
      }
      levels.push(level.sort((left, right) => left - right));
    }
    return levels;
  }

  /** Returns the bus that locates the element; for an area, a substation or a gateway, its first. */
  getHomeBus({ kind, index }: ElementRef): number {
    if (kind === "area") return this.geometry.busStart[index];
    if (kind === "substation") return this.substationBuses.get(index)[0];
    if (kind === "bus") return index;
    if (kind === "gateway") {
      const { areas, breakers } = this.document;
      const area = findArea(areas.gateway_start, index);
      const breaker = breakers.gateway_index.indexOf(index, areas.breaker_start[area]);
      return this.getHomeBus(breaker < 0 ? { kind: "area", index: area } : { kind: "breaker", index: breaker });
    }
    return this.geometry.endBus[kind === "branch" ? 2 * index : this.getBreakerEnd(index)];
  }

  getSubstation(element: ElementRef): number {
    return this.document.buses.substation_index[this.getHomeBus(element)];
  }

  getArea(element: ElementRef): number {
    return findArea(this.geometry.busStart, this.getHomeBus(element));
  }

  /** A switch's name starts with its substation's. */
  getName(element: ElementRef): string {
    const { kind, index } = this.resolveSwitch(element);
    return kind === "area"
      ? `Area ${index}`
      : kind === "breaker"
        ? this.createBreakerName(index)
        : this.getNames(kind)[index];
  }

  /** Returns the bus of a generator or a switched shunt, which have IDs but no names. */
  findUnitBus(kind: "generator" | "shunt", id: string | number): ElementRef | undefined {
    const units = kind === "shunt" ? this.document.shunts : this.document.generators;
    const index = units.bus_index[units.id.indexOf(Number(id))];
    return index === undefined ? undefined : { kind: "bus", index };
  }

  /** Returns the unit's ID, and its substation if the model has the unit. */
  describeUnit(kind: "generator" | "shunt", id: string | number): string {
    const bus = this.findUnitBus(kind, id);
    return bus ? `${id} at ${this.getName({ kind: "substation", index: this.getSubstation(bus) })}` : String(id);
  }

  getNames(kind: ElementKind): string[] {
    if (!this.names.has(kind)) this.names.set(kind, this.createNames(kind));
    return this.names.get(kind)!;
  }

  /** Returns the names of gridtwin.protocol.names, by which alarms call breakers. Those of switches differ from ours. */
  listAlarmBreakerNames(): string[] {
    return this.document.breakers.branch_index.map((branch, breaker) =>
      this.getSwitchKind(branch) ? this.createBreakerName(breaker, true) : "",
    );
  }

  getKindName({ kind, index }: ElementRef): string {
    const { branches, breakers } = this.document;
    if (kind === "branch") return this.getSwitchKind(index) ? "Switch" : BRANCH_KIND_NAMES[branches.kind[index]];
    const switchName = kind === "breaker" && SWITCH_KIND_NAMES[this.getSwitchKind(breakers.branch_index[index])];
    return switchName || kind[0].toUpperCase() + kind.slice(1);
  }

  /** Returns the identifier that the API and links use. */
  getId({ kind, index }: ElementRef): string {
    return String(this.getIds(kind)?.[index] ?? index);
  }

  findElement(kind: ElementKind, id: string | number): ElementRef | undefined {
    const ids = this.getIds(kind);
    if (!ids) {
      const count = kind === "area" ? this.areaCount : this.document.substations.name.length;
      return /^\d+$/.test(String(id)) && Number(id) < count ? { kind, index: Number(id) } : undefined;
    }
    if (!this.rowsById.has(kind)) this.rowsById.set(kind, new Map(ids.map((item, row) => [String(item), row])));
    const index = this.rowsById.get(kind)!.get(String(id));
    return index === undefined ? undefined : { kind, index };
  }

  findBranchByKey(key: number): ElementRef | undefined {
    const index = this.document.branches.key.indexOf(key);
    return index < 0 ? undefined : { kind: "branch", index };
  }

  /** Returns the element of this model that `element` of another model is, unless it has been removed. */
  translateElement(other: GridModel, element: ElementRef): ElementRef | undefined {
    const { kind, index } = element;
    if (kind === "branch") return this.findBranchByKey(other.document.branches.key[index]);
    if (kind !== "substation") return this.findElement(kind, other.getId(element));
    const [bus] = other.substationBuses
      .get(index)
      .flatMap((row) => this.translateElement(other, { kind: "bus", index: row }) ?? []);
    return bus && { kind, index: this.getSubstation(bus) };
  }

  /** A generator's identity is its bus and its rank there, so it has none if the bus has gained or lost one. */
  translateGeneratorId(other: GridModel, id: number): number | undefined {
    const listIds = (model: GridModel, bus: number) =>
      Array.from(model.busGenerators.get(bus), (row) => model.document.generators.id[row]).sort((a, b) => a - b);
    const { generators } = other.document;
    const index = generators.bus_index[generators.id.indexOf(id)];
    const bus = index === undefined ? undefined : this.translateElement(other, { kind: "bus", index });
    if (!bus) return undefined;
    const [otherIds, ids] = [listIds(other, index), listIds(this, bus.index)];
    return ids.length === otherIds.length ? ids[otherIds.indexOf(id)] : undefined;
  }

  private createNames(kind: ElementKind): string[] {
    const { buses, branches, breakers, substations, gateway_ids } = this.document;
    if (kind === "substation") return createDisplayNames("Substation", substations.name);
    if (kind === "bus") return createDisplayNames("Bus", buses.name, buses.id);
    if (kind === "branch") return createDisplayNames("Branch", branches.name, branches.id);
    return kind === "breaker" ? breakers.id.map((_, row) => this.createBreakerName(row)) : gateway_ids;
  }

  private createBreakerName(breaker: number, isNamedByBus = false): string {
    const { buses, branches, breakers } = this.document;
    const [branch, bus] = [breakers.branch_index[breaker], this.geometry.endBus[this.getBreakerEnd(breaker)]];
    const isUnique = !isNamedByBus && (branches.kind[branch] === BranchKind.line || this.getSwitchKind(branch));
    const home = isUnique ? this.getNames("substation")[buses.substation_index[bus]] : this.getNames("bus")[bus];
    return `${home}: ${this.getNames("branch")[branch]}`;
  }

  private getIds(kind: ElementKind): (string | number)[] | undefined {
    const { buses, branches, breakers, gateway_ids } = this.document;
    return {
      bus: buses.id,
      branch: branches.id,
      breaker: breakers.id,
      gateway: gateway_ids,
      substation: undefined,
      area: undefined,
    }[kind];
  }

  private measureSpacing(): number {
    const { buses, branches, substations } = this.document;
    const lengths = branches.from_bus_index.map((fromBus, branch) => {
      const [from, to] = [buses.substation_index[fromBus], buses.substation_index[branches.to_bus_index[branch]]];
      return Math.hypot(substations.x_km[from] - substations.x_km[to], substations.y_km[from] - substations.y_km[to]);
    });
    const sorted = new Float32Array(lengths.filter((length) => length > 0)).sort();
    return sorted[sorted.length >> 1] ?? 1;
  }

  /** Usually only busbars have voltage limits. A level has at least one. */
  private findBusbars(level: number[]): number[] {
    const counts = level.map((bus) => this.getSwitchEnds(bus).length);
    const hasLimit = level.map((bus) => Number.isFinite(this.geometry.maxVoltage[bus]));
    const busbars = level.filter((_, rank) => (hasLimit.includes(false) ? hasLimit[rank] : counts[rank] > 3));
    return busbars.length ? busbars : [level[counts.indexOf(Math.max(...counts))]];
  }

  /** Spreads the busbars on a small circle, so that each is visible when zoomed in. A level's other nodes join one. */
  private placeBuses(substation: number): void {
    const [{ substations }, { busPositions, isBusbar }] = [this.document, this.geometry];
    const levels = this.listLevels(substation).map((nodes) => ({ nodes, busbars: this.findBusbars(nodes) }));
    const members = levels.flatMap(({ busbars }) => busbars);
    const radiusKm = members.length > 1 ? 0.04 * this.spacingKm * Math.sqrt(members.length) : 0;
    for (const { nodes, busbars } of levels) {
      for (const bus of nodes) {
        isBusbar[bus] = Number(busbars.includes(bus));
        const angle = (2 * Math.PI * members.indexOf(isBusbar[bus] ? bus : busbars[0])) / members.length;
        busPositions[2 * bus] = substations.x_km[substation] + radiusKm * Math.sin(angle);
        busPositions[2 * bus + 1] = substations.y_km[substation] + radiusKm * Math.cos(angle);
      }
    }
  }
}
