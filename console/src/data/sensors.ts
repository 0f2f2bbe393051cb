/** Sensors and gateways, as the API describes them. */

import type { Api } from "./api";
import type { ElementRef, GridModel } from "./model";

export interface SensorInfo {
  sensor_id: string;
  sensor_index: number;
  gateway_id: string;
  kind: string;
  element_id: number;
  side: "from" | "to" | null;
}

export interface GatewayInfo {
  gateway_id: string;
  area: number;
  status: "unknown" | "silent" | "replaying" | "reporting";
  is_connected: boolean;
  reported_until: string | null;
  backlog_reading_count: number;
  expected_completion: string | null;
}

export interface GatewayReport {
  time: string;
  counts: Record<GatewayInfo["status"], number>;
  backlog_reading_count: number;
  expected_completion: string | null;
  gateways: GatewayInfo[];
}

export function fetchSensors(
  api: Api,
  model: GridModel,
  query: Record<string, string | number>,
): Promise<SensorInfo[]> {
  return api.getJson("/v1/sensors", { ...query, model_hash: model.document.model_hash });
}

/** Returns the sensors of a bus or a branch, or those at a breaker's end of its branch. */
export async function fetchElementSensors(api: Api, model: GridModel, element: ElementRef): Promise<SensorInfo[]> {
  if (element.kind === "bus") return fetchSensors(api, model, { bus_id: model.getId(element) });
  const end = element.kind === "breaker" ? model.getBreakerEnd(element.index) : undefined;
  const branch_id = model.document.branches.id[end === undefined ? element.index : end >> 1];
  const all = await fetchSensors(api, model, { branch_id });
  return all.filter(({ side }) => end === undefined || side === (end & 1 ? "to" : "from"));
}

export function findRejectionReason(rejectionPairs: Int32Array, sensorIndex: number): number | undefined {
  for (let offset = 0; offset < rejectionPairs.length; offset += 2) {
    if (rejectionPairs[offset] === sensorIndex) return rejectionPairs[offset + 1];
  }
  return undefined;
}

/** Returns the element that shows what the sensor measures. For a generator or a shunt, that is its bus. */
export function findSensorElement(model: GridModel, { kind, side, element_id }: SensorInfo): ElementRef | undefined {
  if (kind === "generator_status" || kind === "shunt_step") {
    return model.findUnitBus(kind === "shunt_step" ? "shunt" : "generator", element_id);
  }
  const element = model.findElement(side || kind === "tap_position" ? "branch" : "bus", element_id);
  if (!element || kind !== "breaker") return element;
  const index = model.geometry.endBreaker[2 * element.index + Number(side === "to")];
  return index < 0 ? element : { kind: "breaker", index };
}
