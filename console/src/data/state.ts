/** The values of one version, as columns in one transferable buffer. The enumerations mirror gridtwin.model. */

/** A version has the first three labels. The others occur only in a what-if. */
export const Label = { unknown: 0, observed: 1, inferred: 2, simulated: 3, before: 4 } as const;
export const LABEL_NAMES = ["unknown", "observed", "inferred", "simulated", "before"] as const;
export const Evidence = { fresh: 1, unusable: 4, conflict: 6, override: 8 } as const;
export const Position = { intermediate: 0, open: 1, closed: 2, bad: 3 } as const;
export const POSITION_NAMES = ["intermediate", "open", "closed", "bad"] as const;
export const Flag = { critical: 1, conflict: 2, override: 4 } as const;
export const BusColumn = { voltage: 0, angle: 1, pInjection: 2, qInjection: 3 } as const;
export const BranchColumn = { pFrom: 0, qFrom: 1, pTo: 2, qTo: 3, loading: 4 } as const;
export const BUS_COLUMN_COUNT = 4;
export const BRANCH_COLUMN_COUNT = 5;
export const REASON_UNDETERMINED = 3;
export const REASON_NO_EVIDENCE = 12;
const REASON_REPORTED_DEAD = 15;
export const REASON_ASSUMED = 16;
export const MAX_EVIDENCE_AGE_S = 5;

/** Item `column * rowCount + row` of each array. `value` and `sigma` are NaN where the label is unknown. */
export interface AnalogTable {
  rowCount: number;
  value: Float32Array;
  sigma: Float32Array;
  label: Uint8Array;
  flags: Uint8Array;
  reason: Uint8Array;
}

export interface Analog {
  value: number;
  sigma: number;
  label: number;
  flags: number;
  reason: number;
}

export interface Breaker {
  position: number;
  label: number;
  reason: number;
  flags: number;
  evidence: number;
  evidenceAgeS: number;
  lastReportPosition: number;
  lastReportTimeMs: number;
}

export interface RowCounts {
  bus: number;
  branch: number;
  breaker: number;
}

interface ArrayType<T> {
  BYTES_PER_ELEMENT: number;
  new (buffer: ArrayBuffer, offset: number, length: number): T;
}

export class GridState {
  readonly buffer: ArrayBuffer;
  readonly buses: AnalogTable;
  readonly branches: AnalogTable;
  /** Only a critical energization has an `evidenceAgeS`. */
  readonly energized: { evidenceAgeS: Float32Array } & Record<"value" | "label" | "reason" | "flags", Uint8Array>;
  readonly breakers: { lastReportTimeMs: Float64Array; evidenceAgeS: Float32Array } & Record<
    "position" | "label" | "reason" | "flags" | "evidence" | "lastReportPosition",
    Uint8Array
  >;

  constructor(counts: RowCounts, buffer?: ArrayBuffer) {
    const analogCount = BUS_COLUMN_COUNT * counts.bus + BRANCH_COLUMN_COUNT * counts.branch;
    const paddingBytes = 23 * 8;
    this.buffer = buffer ?? new ArrayBuffer(11 * analogCount + 8 * counts.bus + 18 * counts.breaker + paddingBytes);
    let offset = 0;
    const allocate = <T>(type: ArrayType<T>, length: number): T => {
      const array = new type(this.buffer, offset, length);
      offset += 8 * Math.ceil((length * type.BYTES_PER_ELEMENT) / 8);
      return array;
    };
    const allocateTable = (rowCount: number, columnCount: number): AnalogTable => ({
      rowCount,
      value: allocate(Float32Array, rowCount * columnCount),
      sigma: allocate(Float32Array, rowCount * columnCount),
      label: allocate(Uint8Array, rowCount * columnCount),
      flags: allocate(Uint8Array, rowCount * columnCount),
      reason: allocate(Uint8Array, rowCount * columnCount),
    });
    this.buses = allocateTable(counts.bus, BUS_COLUMN_COUNT);
    this.branches = allocateTable(counts.branch, BRANCH_COLUMN_COUNT);
    this.energized = {
      value: allocate(Uint8Array, counts.bus),
      label: allocate(Uint8Array, counts.bus),
      reason: allocate(Uint8Array, counts.bus),
      flags: allocate(Uint8Array, counts.bus),
      evidenceAgeS: allocate(Float32Array, counts.bus),
    };
    this.breakers = {
      lastReportTimeMs: allocate(Float64Array, counts.breaker),
      evidenceAgeS: allocate(Float32Array, counts.breaker),
      position: allocate(Uint8Array, counts.breaker),
      label: allocate(Uint8Array, counts.breaker),
      reason: allocate(Uint8Array, counts.breaker),
      flags: allocate(Uint8Array, counts.breaker),
      evidence: allocate(Uint8Array, counts.breaker),
      lastReportPosition: allocate(Uint8Array, counts.breaker),
    };
  }

  isReportedDead(bus: number): boolean {
    return this.energized.label[bus] === Label.unknown && this.energized.reason[bus] === REASON_REPORTED_DEAD;
  }

  isDeEnergized(bus: number): boolean {
    return this.energized.label[bus] !== Label.unknown && this.energized.value[bus] === 0;
  }

  /** Returns whether the position may be shown `elapsedS` after the as-of time. A crew report has its own expiry. */
  isBreakerKnown(breaker: number, elapsedS: number): boolean {
    const { label, flags, evidenceAgeS } = this.breakers;
    if (label[breaker] === Label.unknown) return false;
    return (flags[breaker] & Flag.override) !== 0 || evidenceAgeS[breaker] + elapsedS <= MAX_EVIDENCE_AGE_S;
  }

  getBreaker(breaker: number, elapsedS: number): Breaker {
    const columns = this.breakers;
    const isExpired = columns.label[breaker] !== Label.unknown && !this.isBreakerKnown(breaker, elapsedS);
    return {
      position: isExpired ? 0 : columns.position[breaker],
      label: isExpired ? Label.unknown : columns.label[breaker],
      reason: isExpired ? REASON_NO_EVIDENCE : columns.reason[breaker],
      flags: columns.flags[breaker],
      evidence: columns.evidence[breaker],
      evidenceAgeS: columns.evidenceAgeS[breaker] + elapsedS,
      lastReportPosition: columns.lastReportPosition[breaker],
      lastReportTimeMs: columns.lastReportTimeMs[breaker],
    };
  }
}

export function getAnalog(table: AnalogTable, row: number, column: number): Analog {
  const item = column * table.rowCount + row;
  const { value, sigma, label, flags, reason } = table;
  return { value: value[item], sigma: sigma[item], label: label[item], flags: flags[item], reason: reason[item] };
}
