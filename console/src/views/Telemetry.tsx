/** Silent gateways, replay progress and rejected sensors. */

import { useEffect, useRef, useState } from "preact/hooks";
import {
  fetchSensors,
  findSensorElement,
  type GatewayInfo,
  type GatewayReport,
  type SensorInfo,
} from "../data/sensors";
import { formatClock, formatCode, formatCount, formatDuration, REJECTION_TEXTS } from "../format";
import type { Store } from "../store";
import { Note, Row, Section, type ViewProps } from "./common";
import { growLimit, More, MoreRanked } from "./lists";
import { LoadedContent, LoadError, useLoaded } from "./loading";

export const GATEWAY_POLL_INTERVAL_MS = 2000;
const INITIAL_ROW_COUNT = 25;
const SENSOR_POLL_INTERVAL_MS = 500;
/** The API's limit. */
const MAX_SENSOR_REQUEST_COUNT = 500;

function describeCompletion(store: Store, time: string | null): string {
  return time ? `${formatDuration(Math.max(0, Date.parse(time) - store.nowMs) / 1000)} left` : "";
}

export function describeGateway(store: Store, gateway: GatewayInfo): string {
  const { status, reported_until, expected_completion, backlog_reading_count } = gateway;
  if (status === "unknown") return "status unknown";
  if (status === "reporting") return status;
  if (status === "replaying")
    return describeCompletion(store, expected_completion) || `${formatCount(backlog_reading_count)} to go`;
  return reported_until ? `${formatDuration((store.nowMs - Date.parse(reported_until)) / 1000)} silent` : "not heard";
}

function GatewayRow({ store, gateway }: { store: Store; gateway: GatewayInfo }) {
  const detail = `area ${gateway.area}, ${gateway.is_connected ? "connected" : "disconnected"}`;
  return (
    <Row
      store={store}
      element={store.model.findElement("gateway", gateway.gateway_id)}
      title={gateway.gateway_id}
      detail={detail}
    >
      {describeGateway(store, gateway)}
    </Row>
  );
}

/** Without a `status`, the gateways that are silent or unknown come first. */
function useGateways(store: Store, status?: string) {
  const [limit, setLimit] = useState(INITIAL_ROW_COUNT);
  const load = () => store.api.getJson<GatewayReport>("/v1/gateways", { status, limit });
  const loaded = useLoaded("gateways", load, GATEWAY_POLL_INTERVAL_MS);
  useEffect(() => void (limit > INITIAL_ROW_COUNT && loaded.reload()), [limit]);
  const renderRows = (gateways: GatewayInfo[], count: number) => (
    <>
      {gateways.slice(0, count).map((gateway) => (
        <GatewayRow key={gateway.gateway_id} store={store} gateway={gateway} />
      ))}
      <More count={count} shownCount={gateways.length} onClick={() => setLimit(growLimit(limit))} />
    </>
  );
  return { loaded, renderRows };
}

function SilentSection({ store }: { store: Store }) {
  const { loaded, renderRows } = useGateways(store);
  const count = loaded.value && loaded.value.counts.silent + loaded.value.counts.unknown;
  return (
    <Section title="Silent gateways" count={count}>
      <LoadedContent loaded={loaded} subject="The gateways">
        {({ counts, time, gateways }) => (
          <>
            <Note>{`${formatCount(counts.reporting + counts.replaying)} of ${formatCount(store.model.document.gateway_ids.length)} gateways were reporting at ${formatClock(Date.parse(time))} UTC.`}</Note>
            {renderRows(gateways, count!)}
          </>
        )}
      </LoadedContent>
    </Section>
  );
}

function ReplaySection({ store }: { store: Store }) {
  const { loaded, renderRows } = useGateways(store, "replaying");
  const backlogCount = loaded.value?.backlog_reading_count ?? 0;
  const peakBacklog = useRef(0);
  peakBacklog.current = backlogCount ? Math.max(peakBacklog.current, backlogCount) : 0;
  return (
    <Section title="Replay" count={loaded.value?.counts.replaying}>
      <LoadedContent loaded={loaded} subject="The replay's progress">
        {({ counts, expected_completion, gateways }) =>
          backlogCount ? (
            <>
              <progress
                aria-label="Replay progress"
                max={peakBacklog.current}
                value={peakBacklog.current - backlogCount}
              />
              <p>{`${formatCount(backlogCount)} readings to go. ${describeCompletion(store, expected_completion)}`}</p>
              {renderRows(gateways, counts.replaying)}
            </>
          ) : (
            <Note>No gateway has a backlog.</Note>
          )
        }
      </LoadedContent>
    </Section>
  );
}

function RejectionSection({ store, picture: { rejections } }: ViewProps) {
  // Only the static descriptions are fetched; which sensors are rejected comes from the displayed version.
  const descriptions = useRef(new Map<number, SensorInfo>()).current;
  const loadDescriptions = async () => {
    const shown = new Set(rejections.items.map(({ sensorIndex }) => sensorIndex));
    for (const index of descriptions.keys()) if (!shown.has(index)) descriptions.delete(index);
    const missing = [...shown].filter((index) => !descriptions.has(index)).slice(0, MAX_SENSOR_REQUEST_COUNT);
    if (!missing.length) return;
    for (const sensor of await fetchSensors(store.api, store.model, { indices: missing.join() })) {
      descriptions.set(sensor.sensor_index, sensor);
    }
  };
  const loaded = useLoaded("descriptions", loadDescriptions, SENSOR_POLL_INTERVAL_MS);
  return (
    <Section title="Rejected sensors" count={rejections.count}>
      <LoadError loaded={loaded} subject="The sensors' names" />
      {rejections.items.map(({ sensorIndex, sinceMs, reason }) => {
        const sensor = descriptions.get(sensorIndex);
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
      <MoreRanked store={store} ranking={rejections} />
      {!rejections.count && <Note>No sensor is rejected.</Note>}
    </Section>
  );
}

export function TelemetryPanel(view: ViewProps) {
  return (
    <>
      {view.picture.mode.kind === "live" ? (
        <>
          <SilentSection store={view.store} />
          <ReplaySection store={view.store} />
        </>
      ) : (
        <Section title="Gateways">
          {view.store.isPublished && (
            <p>{`Silent in this version: ${formatCount(view.picture.header.silent_gateway_count)}`}</p>
          )}
          <Note>Each gateway's health is shown only in the live view.</Note>
        </Section>
      )}
      <RejectionSection key={view.picture.header.model_hash} {...view} />
    </>
  );
}
