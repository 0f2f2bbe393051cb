/** Tap positions, shunt steps, generator statuses, and the parameters that the estimator has corrected. */

import type { ElementRef, GridModel } from "./model";

/** The columns of gridtwin.versions.codec. A version's settings are an array of rows of these. */
export const SETTING_FIELD_COUNT = 7;
const STEPS_PER_UNIT = 1e6;

/** Indexed by gridtwin.model.state.SettingKind. */
export const SETTING_TEXTS = [
  "Tap position",
  "Shunt step",
  "Generator",
  "Tap ratio",
  "Phase shift, °",
  "Reactance, pu",
  "Shunt, Mvar",
];
export const SettingKind = { shuntStep: 1, generatorStatus: 2, shuntMvar: 6 } as const;

export interface Setting {
  kind: number;
  title: string;
  /** The branch, or the bus of a shunt or a generator. */
  element: ElementRef;
  value: number;
  sigma: number;
  label: number;
  flags: number;
  reason: number;
  reportedValue?: number;
}

function locateSetting(
  { document: { shunts, generators } }: GridModel,
  kind: number,
  row: number,
): [ElementRef, id?: number] {
  if (kind === SettingKind.shuntStep) return [{ kind: "bus", index: shunts.bus_index[row] }, shunts.id[row]];
  if (kind === SettingKind.generatorStatus)
    return [{ kind: "bus", index: generators.bus_index[row] }, generators.id[row]];
  return [{ kind: kind === SettingKind.shuntMvar ? "bus" : "branch", index: row }];
}

export function selectSettings(
  model: GridModel,
  rows: Float64Array,
  isMatch: (element: ElementRef, flags: number) => boolean,
): Setting[] {
  const settings: Setting[] = [];
  for (let offset = 0; offset < rows.length; offset += SETTING_FIELD_COUNT) {
    const [element, id] = locateSetting(model, rows[offset], rows[offset + 1]);
    const flags = (rows[offset + 2] >> 2) & 255;
    if (!isMatch(element, flags)) continue;
    const [kind, , status, value, sigma, hasReport, reportedValue] = rows.subarray(
      offset,
      offset + SETTING_FIELD_COUNT,
    );
    settings.push({
      kind,
      title: id === undefined ? SETTING_TEXTS[kind] : `${SETTING_TEXTS[kind]} #${id}`,
      element,
      value: value / STEPS_PER_UNIT,
      sigma: sigma / STEPS_PER_UNIT,
      label: status & 3,
      flags,
      reason: status >> 10,
      reportedValue: hasReport ? reportedValue : undefined,
    });
  }
  return settings;
}
