/** Silent gateways, replay progress and rejected sensors. */

import { useRef } from "preact/hooks";
import type { ElementRef, GridModel } from "../data/model";
import { formatClock, formatCode, formatCount, formatDuration, REJECTION_TEXTS } from "../format";
import type { Store } from "../store";
import { LoadStatus, Note, Remainder, Row, Section, useLoaded, type ViewProps } from "./common";

const POLL_INTERVAL_MS = 2000;
const MAX_ROWS = 25;

export interface SensorInfo {
  sensor_id: string;
  sensor_index: number;
  gateway_id: string;
  kind: string;
  element_id: number;
  side: "from" | "to" | null;
}

interface GatewayInfo {
  gateway_id: string;
  area: number;
  status: "unknown" | "silent" | "replaying" | "reporting";
  is_connected: boolean;
  reported_until: string | null;
  backlog_reading_count: number;
  expected_completion: string | null;
}

interface GatewayReport {
  time: string;
  counts: Record<GatewayInfo["status"], number>;
  backlog_reading_count: number;
  expected_completion: string | null;
  gateways: GatewayInfo[];
}

export function findSensorElement(model: GridModel, sensor: SensorInfo): ElementRef | undefined {
  const element = model.findElement(sensor.side ? "branch" : "bus", sensor.element_id);
  if (!element || sensor.kind !== "breaker") return element;
  return { kind: "breaker", index: model.geometry.endBreaker[2 * element.index + Number(sensor.side === "to")] };
}

function locateGateway(model: GridModel, { gateway_id, area }: GatewayInfo): ElementRef {
  const { gateway_ids, breakers, areas } = model.document;
  const gateway = gateway_ids.indexOf(gateway_id, areas.gateway_start[area]);
  const breaker = breakers.gateway_index.slice(...areas.breaker_start.slice(area, area + 2)).indexOf(gateway);
  if (breaker < 0) return { kind: "area", index: area };
  return {
    kind: "substation",
    index: model.getSubstation({ kind: "breaker", index: areas.breaker_start[area] + breaker }),
  };
}

function GatewaySections({
  store,
  silent,
  replaying,
}: {
  store: Store;
  silent: GatewayReport;
  replaying: GatewayReport;
}) {
  const { model } = store;
  const getSecondsUntil = (time: string) => (Date.parse(time) - Date.parse(silent.time)) / 1000;
  const describeCompletion = (time: string | null) =>
    time ? `${formatDuration(Math.max(0, getSecondsUntil(time)))} left` : "";
  const backlogCount = replaying.backlog_reading_count;
  const peakBacklog = useRef(0);
  peakBacklog.current = backlogCount ? Math.max(peakBacklog.current, backlogCount) : 0;
  const renderRow = (gateway: GatewayInfo, text: string) => {
    const element = locateGateway(model, gateway);
    const detail = `${model.getName(element)}, ${gateway.is_connected ? "connected" : "disconnected"}`;
    return (
      <Row key={gateway.gateway_id} store={store} element={element} title={gateway.gateway_id} detail={detail}>
        {text}
      </Row>
    );
  };
  const silentCount = silent.counts.silent + silent.counts.unknown;
  const silentGateways = silent.gateways.slice(0, silentCount);
  return (
    <>
      <Section title="Silent gateways" count={silentCount}>
        <Note>{`${formatCount(silent.counts.reporting + silent.counts.replaying)} of ${formatCount(model.document.gateway_ids.length)} gateways are reporting at ${formatClock(Date.parse(silent.time))} UTC.`}</Note>
        {silentGateways.map((gateway) =>
          renderRow(
            gateway,
            gateway.status === "unknown"
              ? "status unknown"
              : gateway.reported_until
                ? `${formatDuration(-getSecondsUntil(gateway.reported_until))} silent`
                : "not heard",
          ),
        )}
        <Remainder count={silentCount} shownCount={silentGateways.length} />
      </Section>
      <Section title="Replay" count={replaying.counts.replaying}>
        {backlogCount ? (
          <>
            <progress
              aria-label="Replay progress"
              max={peakBacklog.current}
              value={peakBacklog.current - backlogCount}
            />
            <p>{`${formatCount(backlogCount)} readings to go. ${describeCompletion(replaying.expected_completion)}`}</p>
          </>
        ) : (
          <Note>No gateway has a backlog.</Note>
        )}
        {replaying.gateways.map((gateway) =>
          renderRow(
            gateway,
            describeCompletion(gateway.expected_completion) || formatCount(gateway.backlog_reading_count),
          ),
        )}
        <Remainder count={replaying.counts.replaying} shownCount={replaying.gateways.length} />
      </Section>
    </>
  );
}

function RejectionSection({ store, picture: { rejections } }: ViewProps) {
  const shown = rejections.items.slice(0, MAX_ROWS);
  // Only the static descriptions are fetched; which sensors are rejected comes from the displayed version.
  const descriptions = useRef(new Map<number, SensorInfo>());
  const loadDescriptions = async () => {
    const indices = shown.map(({ sensorIndex }) => sensorIndex);
    if (indices.every((index) => descriptions.current.has(index))) return;
    const sensors = await store.api.getJson<SensorInfo[]>("/v1/sensors", { indices: indices.join() });
    descriptions.current = new Map(indices.map((index, row) => [index, sensors[row]]));
  };
  useLoaded("descriptions", loadDescriptions, 500);
  return (
    <Section title="Rejected sensors" count={rejections.count}>
      {shown.map(({ sensorIndex, sinceMs, reason }) => {
        const sensor = descriptions.current.get(sensorIndex);
        return (
          <Row
            key={sensorIndex}
            store={store}
            element={sensor && findSensorElement(store.model, sensor)}
            title={sensor ? `${sensor.sensor_id} (${formatCode(sensor.kind)})` : "…"}
            detail={REJECTION_TEXTS[reason]}
          >
            <small>{`since ${formatClock(sinceMs)}`}</small>
          </Row>
        );
      })}
      <Remainder count={rejections.count} shownCount={shown.length} />
      {!rejections.count && <Note>No sensor is rejected.</Note>}
    </Section>
  );
}

function LiveGateways({ store }: { store: Store }) {
  const fetchReport = (status?: string) =>
    store.api.getJson<GatewayReport>("/v1/gateways", { status, limit: MAX_ROWS });
  const reports = useLoaded("gateways", () => Promise.all([fetchReport(), fetchReport("replaying")]), POLL_INTERVAL_MS);
  if (reports.value) return <GatewaySections store={store} silent={reports.value[0]} replaying={reports.value[1]} />;
  return (
    <Section title="Gateways">
      <LoadStatus loaded={reports} />
    </Section>
  );
}

export function TelemetryPanel(view: ViewProps) {
  return (
    <>
      {view.picture.mode.kind === "live" ? (
        <LiveGateways store={view.store} />
      ) : (
        <Section title="Gateways">
          <Note>Gateway health is shown only in the live view.</Note>
        </Section>
      )}
      <RejectionSection {...view} />
    </>
  );
}
