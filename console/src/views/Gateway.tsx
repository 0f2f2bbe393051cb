/** A gateway's status, and all the equipment that its sensors measure. */

import { useEffect } from "preact/hooks";
import type { ElementRef, GridModel } from "../data/model";
import { fetchSensors, findSensorElement, type GatewayReport, type SensorInfo } from "../data/sensors";
import { Section } from "./common";
import { BusRow, type DetailProps, EndRow } from "./elementRows";
import { List } from "./lists";
import { LoadedContent, useLoaded } from "./loading";
import { describeGateway, GATEWAY_POLL_INTERVAL_MS } from "./Telemetry";

const INITIAL_ROW_COUNT = 50;

function listEquipment(model: GridModel, sensors: SensorInfo[]): { buses: number[]; ends: number[] } {
  const [buses, ends] = [new Set<number>(), new Set<number>()];
  for (const sensor of sensors) {
    const { kind, index } = findSensorElement(model, sensor)!;
    if (kind === "bus") buses.add(index);
    else ends.add(kind === "breaker" ? model.getBreakerEnd(index) : 2 * index + Number(sensor.side === "to"));
  }
  for (const end of ends) buses.add(model.geometry.endBus[end]);
  return { buses: [...buses], ends: [...ends] };
}

function StatusSection({ store, index }: DetailProps) {
  const query = { gateway_id: store.model.getId({ kind: "gateway", index }) };
  const loaded = useLoaded(
    "status",
    () => store.api.getJson<GatewayReport>("/v1/gateways", query),
    GATEWAY_POLL_INTERVAL_MS,
  );
  return (
    <Section title="State">
      <LoadedContent loaded={loaded} subject="The gateway's status">
        {({ gateways: [gateway] }) => (
          <p class={gateway.status === "reporting" ? "callout" : "callout warning"}>
            {`${gateway.is_connected ? "Connected" : "Disconnected"}, ${describeGateway(store, gateway)}`}
          </p>
        )}
      </LoadedContent>
    </Section>
  );
}

export function GatewayDetails({ index, ...view }: DetailProps) {
  const { store } = view;
  const { model } = store;
  const gateway_id = model.getId({ kind: "gateway", index });
  const loaded = useLoaded(model.document.model_hash, async () =>
    listEquipment(model, await fetchSensors(store.api, model, { gateway_id })),
  );
  useEffect(() => {
    if (!loaded.value) return store.update({ highlight: undefined });
    const highlight = [
      ...loaded.value.buses.map((bus): ElementRef => ({ kind: "bus", index: bus })),
      ...loaded.value.ends.map((end): ElementRef => ({ kind: "branch", index: end >> 1 })),
    ];
    store.update({ highlight, focus: highlight.length ? highlight : store.focus });
  }, [loaded.value]);
  const getEndName = (end: number) => {
    const breaker = model.geometry.endBreaker[end];
    return model.getName(breaker < 0 ? { kind: "branch", index: end >> 1 } : { kind: "breaker", index: breaker });
  };
  return (
    <>
      {view.picture.mode.kind === "live" && <StatusSection {...view} index={index} />}
      <Section
        title="Equipment that it measures"
        count={loaded.value && loaded.value.buses.length + loaded.value.ends.length}
      >
        <LoadedContent loaded={loaded} subject="The equipment">
          {({ buses, ends }) => (
            <>
              <List items={buses} limit={INITIAL_ROW_COUNT}>
                {(bus) => <BusRow key={bus} {...view} index={bus} />}
              </List>
              <List items={ends} limit={INITIAL_ROW_COUNT}>
                {(end) => <EndRow key={end} {...view} index={end} title={getEndName(end)} />}
              </List>
            </>
          )}
        </LoadedContent>
      </Section>
    </>
  );
}
