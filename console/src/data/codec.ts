/** Decodes the area encoding of gridtwin.versions.codec. */

import { decompress } from "fzstd";
import { SETTING_FIELD_COUNT } from "./settings";
import { type AnalogTable, BRANCH_COLUMN_COUNT, BUS_COLUMN_COUNT, type GridState, type RowCounts } from "./state";

/** Format 1 has no settings, and its header lacks their count. Format 3 is sparse. */
const FORMAT_VERSION = 3;
const HEADER_BYTES = [0, 20, 24, 32];
const MS_PER_AGE_STEP = 10;
const AGE_STEP_S = 0.01;
const NO_AGE_S = 2147;
const SIGMA_STEPS = Float64Array.from({ length: 256 }, (_, code) => (code === 0 ? 0 : 0.25 * 2 ** (code / 10)));

/** Integers are doubles, because times exceed 32 bits. */
export interface Image {
  powerExponent: number;
  counts: RowCounts;
  settingCount: number;
  rejectionCount: number;
  integers: Float64Array;
  /** Of a sparse keyframe, whose `integers` are its sources, times and settings. */
  template?: Int32Array;
  links?: Int32Array;
}

export interface Rejection {
  sensorIndex: number;
  sinceMs: number;
  reason: number;
}

export interface AreaLists {
  rejections: Rejection[];
  /** Rows of SETTING_FIELD_COUNT integers. */
  settings: number[];
}

let scratch = new Float64Array(0);
let denseScratch = new Float64Array(0);

/** Returns the dense integers of a sparse delta, whose patches begin at `patchStart`. */
function expandImage(keyframe: Image, sparse: Float64Array, sourceCount: number, patchStart: number): Float64Array {
  const [template, links, counts] = [keyframe.template!, keyframe.links!, keyframe.counts];
  const lists = sparse.subarray(2 * (sourceCount + counts.breaker), patchStart);
  const size = template.length + 2 * (links.length + counts.breaker) + lists.length;
  if (denseScratch.length < size) denseScratch = new Float64Array(size);
  const dense = denseScratch.subarray(0, size);
  dense.set(lists, size - lists.length);
  let first = 0;
  for (const count of [BUS_COLUMN_COUNT * counts.bus, BRANCH_COLUMN_COUNT * counts.branch]) {
    for (let cell = 0; cell < count; cell++) {
      const link = links[first + cell];
      dense[3 * first + cell] = link > 0 ? sparse[link - 1] : link < 0 ? 0 - sparse[-link - 1] : 0;
      dense[3 * first + count + cell] = link ? sparse[sourceCount + Math.abs(link) - 1] : 0;
    }
    dense.set(template.subarray(first, first + count), 3 * first + 2 * count);
    first += count;
  }
  dense.set(template.subarray(first, first + 3 * counts.bus), 3 * first);
  dense.set(template.subarray(first + 3 * counts.bus), 3 * (first + counts.bus) + 2 * counts.breaker);
  for (let row = 0, target = 3 * (first + counts.bus); row < counts.breaker; row++, target++) {
    const timeMs = (dense[target] = sparse[2 * sourceCount + row]);
    dense[target + counts.breaker] =
      sparse[2 * sourceCount + counts.breaker + row] - Math.floor(timeMs / MS_PER_AGE_STEP);
  }
  for (let index = patchStart, target = 0; index < sparse.length; index += 2)
    dense[(target += sparse[index])] = sparse[index + 1];
  return dense;
}

/** Decodes a keyframe, or a delta from `keyframe`. The image of a delta is valid until the next call. */
export function unpackImage(compressed: Uint8Array, keyframe?: Image): Image {
  const data = decompress(compressed);
  const header = new DataView(data.buffer, data.byteOffset, data.length);
  const formatVersion = header.getUint16(0, true);
  if (!HEADER_BYTES[formatVersion]) {
    throw new Error(`encoded area has format_version=${formatVersion}; expected 1 to ${FORMAT_VERSION}`);
  }
  const [bus, branch, breaker, rejectionCount] = [4, 8, 12, 16].map((offset) => header.getUint32(offset, true));
  const analogCount = BUS_COLUMN_COUNT * bus + BRANCH_COLUMN_COUNT * branch;
  const settingCount = formatVersion > 1 ? header.getUint32(20, true) : 0;
  const isSparse = formatVersion > 2;
  const [sourceCount, tailSize] = [24, 28].map((offset) => (isSparse ? header.getUint32(offset, true) : 0));
  const templateSize = analogCount + 3 * bus + 6 * breaker;
  const fixedSize = isSparse ? 2 * (sourceCount + breaker) : 3 * analogCount + 3 * bus + 8 * breaker;
  const tailStart = fixedSize + SETTING_FIELD_COUNT * settingCount + 3 * rejectionCount;
  const size = tailStart + tailSize;
  if (keyframe && scratch.length < size) scratch = new Float64Array(size);
  const integers = keyframe ? scratch.subarray(0, size) : new Float64Array(size);
  // Settings differ from the keyframe's only if their count is the same.
  const baseSize = fixedSize + (settingCount === keyframe?.settingCount ? SETTING_FIELD_COUNT * settingCount : 0);
  if (keyframe) integers.fill(0, baseSize).set(keyframe.integers.subarray(0, baseSize));
  let position = HEADER_BYTES[formatVersion];
  for (let index = 0; index < size; index++) {
    let byte = data[position++];
    if (byte === 0) continue;
    const isNegative = byte & 1;
    let magnitude = (byte & 127) >> 1;
    for (let scale = 64; byte >= 128; scale *= 128) {
      byte = data[position++];
      magnitude += (byte & 127) * scale;
    }
    integers[index] += isNegative ? -magnitude - 1 : magnitude;
  }
  if (position !== data.length) throw new Error(`encoded area has ${data.length} bytes; expected ${position}`);
  const image = {
    powerExponent: header.getInt16(2, true),
    counts: { bus, branch, breaker },
    settingCount,
    rejectionCount,
    integers,
  };
  if (!isSparse) return image;
  if (keyframe) return { ...image, integers: expandImage(keyframe, integers, sourceCount, tailStart) };
  const template = new Int32Array(integers.subarray(tailStart, tailStart + templateSize));
  const links = new Int32Array(integers.subarray(tailStart + templateSize));
  for (let cell = 1; cell < links.length; cell++) links[cell] += links[cell - 1];
  return { ...image, integers: integers.slice(0, tailStart), template, links };
}

function restoreTable(
  table: AnalogTable,
  firstRow: number,
  rowCount: number,
  scales: number[],
  integers: Float64Array,
  offset: number,
): number {
  const count = rowCount * scales.length;
  const { value, sigma, label, flags, reason } = table;
  for (let column = 0; column < scales.length; column++) {
    const step = 1 / scales[column];
    let item = column * table.rowCount + firstRow;
    for (let index = offset + column * rowCount, end = index + rowCount; index < end; index++, item++) {
      const status = integers[index + 2 * count] | 0;
      label[item] = status & 3;
      flags[item] = status >> 2;
      reason[item] = status >> 10;
      value[item] = status & 3 ? integers[index] * step : NaN;
      sigma[item] = status & 3 ? SIGMA_STEPS[integers[index + count] & 255] * step : NaN;
    }
  }
  return offset + 3 * count;
}

function restoreAge(stepCount: number): number {
  return stepCount * AGE_STEP_S >= NO_AGE_S ? Infinity : stepCount * AGE_STEP_S;
}

/** Writes an area's image to the rows of `state` that begin at `first`, and appends to `lists`. */
export function restoreArea(image: Image, state: GridState, first: RowCounts, lists: AreaLists): void {
  const { counts, integers } = image;
  const power = 10 ** image.powerExponent;
  let offset = restoreTable(state.buses, first.bus, counts.bus, [1e6, 1e4, power, power], integers, 0);
  const branchScales = [power, power, power, power, 1e2];
  offset = restoreTable(state.branches, first.branch, counts.branch, branchScales, integers, offset);
  const takeColumn = (length: number) => integers.subarray(offset, (offset += length));
  const { energized, breakers } = state;
  for (const column of [energized.value, energized.label]) column.set(takeColumn(counts.bus), first.bus);
  takeColumn(counts.bus).forEach((packed, row) => {
    energized.reason[first.bus + row] = packed & 255;
    energized.flags[first.bus + row] = (packed >> 8) & 255;
    energized.evidenceAgeS[first.bus + row] = restoreAge(Math.floor(packed / 65536));
  });
  breakers.lastReportTimeMs.set(takeColumn(counts.breaker), first.breaker);
  const ages = takeColumn(counts.breaker);
  for (let row = 0; row < ages.length; row++) breakers.evidenceAgeS[first.breaker + row] = restoreAge(ages[row]);
  for (const name of ["position", "label", "reason", "flags", "evidence", "lastReportPosition"] as const) {
    breakers[name].set(takeColumn(counts.breaker), first.breaker);
  }
  const settingColumns = Array.from({ length: SETTING_FIELD_COUNT }, () => takeColumn(image.settingCount));
  for (let row = 0; row < image.settingCount; row++)
    for (const column of settingColumns) lists.settings.push(column[row]);
  const [sensorSteps, timeSteps, reasons] = [0, 1, 2].map(() => takeColumn(image.rejectionCount));
  for (let row = 0, sensorIndex = 0, sinceMs = 0; row < image.rejectionCount; row++) {
    sensorIndex += sensorSteps[row];
    sinceMs += timeSteps[row];
    lists.rejections.push({ sensorIndex, sinceMs, reason: reasons[row] });
  }
}
