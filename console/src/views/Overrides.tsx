/** Entering, listing and withdrawing crew reports and sensor suppressions. */

import { useState } from "preact/hooks";
import type { ElementRef } from "../data/model";
import { formatCode, formatDateTime, REJECTION_TEXTS } from "../format";
import type { Store } from "../store";
import { type Loaded, LoadStatus, Note, Section, useLoaded, type ViewProps } from "./common";
import { findSensorElement, type SensorInfo } from "./Telemetry";

const POLL_INTERVAL_MS = 3000;
const DURATIONS = { "15 minutes": 900, "1 hour": 3600, "4 hours": 14_400, "12 hours": 43_200, "24 hours": 86_400 };
const DEFAULT_DURATION_S = 3600;
const MAX_REASON_LENGTH = 500;

type OverrideKind = "breaker_position" | "suppression";

interface Override {
  kind: OverrideKind;
  sensor: SensorInfo;
  position: "open" | "closed" | null;
  author: string;
  reason: string;
  expires_at: string;
}

function useOverrides(store: Store): Loaded<Override[]> {
  const isLive = store.picture?.mode.kind === "live";
  const load = async () => (isLive ? store.api.getJson<Override[]>("/v1/overrides") : []);
  return useLoaded(`overrides ${isLive}`, load, POLL_INTERVAL_MS);
}

/** An override applies now, so a past view must not be the basis of one. */
function canOverride(store: Store): boolean {
  return store.canOperate && store.picture?.mode.kind === "live";
}

interface FormProps {
  store: Store;
  kind: OverrideKind;
  sensorId: string;
  isWithdrawal?: boolean;
  onClose(): void;
}

function OverrideForm({ store, kind, sensorId, isWithdrawal, onClose }: FormProps) {
  const [error, setError] = useState<string>();
  const [isPending, setIsPending] = useState(false);
  const [duration, setDuration] = useState(String(DEFAULT_DURATION_S));
  const isReport = kind === "breaker_position" && !isWithdrawal;
  const submit = async (form: FormData) => {
    const { time } = await store.api.getJson<{ time: string }>("/v1/time");
    await store.api.sendJson("POST", "/v1/overrides", {
      kind,
      sensor_id: sensorId,
      position: form.get("position"),
      reason: form.get("reason"),
      duration_s: Number(form.get("duration")),
      created_at: time,
    });
  };
  return (
    <form
      class="form callout manual"
      onSubmit={(event) => {
        event.preventDefault();
        setIsPending(true);
        submit(new FormData(event.currentTarget))
          .then(onClose, (failure: Error) => setError(`Not confirmed: ${failure.message}`))
          .finally(() => setIsPending(false));
      }}
    >
      {isReport && (
        <label>
          Position that the crew saw
          <select name="position" required>
            <option value="">Choose…</option>
            <option value="open">Open</option>
            <option value="closed">Closed</option>
          </select>
        </label>
      )}
      <label>
        Reason
        <input name="reason" required maxLength={MAX_REASON_LENGTH} autocomplete="off" />
      </label>
      {!isWithdrawal && (
        <label>
          Expires after
          <select name="duration" value={duration} onChange={(event) => setDuration(event.currentTarget.value)}>
            {Object.entries(DURATIONS).map(([title, seconds]) => (
              <option value={seconds}>{title}</option>
            ))}
          </select>
        </label>
      )}
      <div class="actions">
        <button class="primary" disabled={isPending}>
          {isWithdrawal ? "Log withdrawal" : isReport ? "Log report" : "Log suppression"}
        </button>
        <button type="button" onClick={onClose}>
          Cancel
        </button>
      </div>
      <Note>{`This is logged under the name ${store.api.session.name}, and every operator sees it.`}</Note>
      {error && <Note isError>{error}</Note>}
    </form>
  );
}

function OverrideCard({ store, override, onChange }: { store: Store; override: Override; onChange(): void }) {
  const [isWithdrawing, setIsWithdrawing] = useState(false);
  const { kind, sensor, position, author, reason, expires_at } = override;
  const close = () => {
    setIsWithdrawing(false);
    onChange();
  };
  return (
    <>
      <div class="item callout manual">
        <div>
          <strong>{position ? `Crew report: ${position.toUpperCase()}` : `Suppressed: ${sensor.sensor_id}`}</strong>
          <span>{reason}</span>
          <small>{`by ${author}, until ${formatDateTime(Date.parse(expires_at))}`}</small>
        </div>
        {canOverride(store) && !isWithdrawing && (
          <button type="button" class="small" onClick={() => setIsWithdrawing(true)}>
            Withdraw
          </button>
        )}
      </div>
      {isWithdrawing && (
        <OverrideForm store={store} kind={kind} sensorId={sensor.sensor_id} isWithdrawal onClose={close} />
      )}
    </>
  );
}

export function CrewReportSection({ store, breaker }: { store: Store; breaker: number }) {
  const [isEditing, setIsEditing] = useState(false);
  const overrides = useOverrides(store);
  const breakerId = store.model.getId({ kind: "breaker", index: breaker });
  const report = overrides.value?.find(
    ({ kind, sensor }) => kind === "breaker_position" && sensor.sensor_id === breakerId,
  );
  const close = () => {
    setIsEditing(false);
    overrides.reload();
  };
  if (!report && !canOverride(store)) return null;
  return (
    <Section title="Crew report">
      {report && <OverrideCard store={store} override={report} onChange={overrides.reload} />}
      {report && <Note>A report applies only while no newer reading of the breaker is fresh.</Note>}
      {canOverride(store) &&
        (isEditing ? (
          <OverrideForm store={store} kind="breaker_position" sensorId={breakerId} onClose={close} />
        ) : (
          <button type="button" onClick={() => setIsEditing(true)}>
            Enter a crew report
          </button>
        ))}
    </Section>
  );
}

function findRejectionReason(rejectionPairs: Int32Array, sensorIndex: number): number | undefined {
  for (let offset = 0; offset < rejectionPairs.length; offset += 2) {
    if (rejectionPairs[offset] === sensorIndex) return rejectionPairs[offset + 1];
  }
  return undefined;
}

export function SensorSection({ store, picture, element }: ViewProps & { element: ElementRef }) {
  const { model, api } = store;
  const [editedId, setEditedId] = useState<string>();
  const overrides = useOverrides(store);
  const sensors = useLoaded("sensors", async () => {
    if (element.kind === "bus") return api.getJson<SensorInfo[]>("/v1/sensors", { bus_id: model.getId(element) });
    const end = element.kind === "breaker" ? model.getBreakerEnd(element.index) : undefined;
    const branch_id = model.document.branches.id[end === undefined ? element.index : end >> 1];
    const all = await api.getJson<SensorInfo[]>("/v1/sensors", { branch_id });
    return all.filter(({ side }) => end === undefined || side === (end & 1 ? "to" : "from"));
  });
  const close = () => {
    setEditedId(undefined);
    overrides.reload();
  };
  const renderSensor = ({ sensor_id, sensor_index, kind, side }: SensorInfo) => {
    const suppression = overrides.value?.find(
      (item) => item.kind === "suppression" && item.sensor.sensor_id === sensor_id,
    );
    if (suppression)
      return <OverrideCard key={sensor_id} store={store} override={suppression} onChange={overrides.reload} />;
    const reason = findRejectionReason(picture.rejectionPairs, sensor_index);
    return (
      <div key={sensor_id}>
        <div class="item">
          <div>
            <span>
              {sensor_id} <small>{`${formatCode(kind)}${side ? `, ${side} end` : ""}`}</small>
            </span>
            {reason !== undefined && <span class="tag warning">{`rejected: ${REJECTION_TEXTS[reason]}`}</span>}
          </div>
          {canOverride(store) && (
            <button
              type="button"
              class="small"
              aria-label={`Suppress ${sensor_id}`}
              onClick={() => setEditedId(sensor_id)}
            >
              Suppress
            </button>
          )}
        </div>
        {editedId === sensor_id && (
          <OverrideForm store={store} kind="suppression" sensorId={sensor_id} onClose={close} />
        )}
      </div>
    );
  };
  return (
    <Section title="Sensors" count={sensors.value?.length}>
      <LoadStatus loaded={sensors} />
      {sensors.value?.map(renderSensor)}
    </Section>
  );
}

export function OverridePanel({ store, picture }: ViewProps) {
  const overrides = useOverrides(store);
  if (picture.mode.kind !== "live") {
    return (
      <Section title="Overrides">
        <Note>The list is shown only in the live view. The map marks the crew reports that this version used.</Note>
      </Section>
    );
  }
  return (
    <Section title="Overrides in force" count={overrides.value?.length}>
      <LoadStatus loaded={overrides} />
      {overrides.value?.map((override) => {
        const element = findSensorElement(store.model, override.sensor)!;
        return (
          <div class="form" key={`${override.kind} ${override.sensor.sensor_id}`}>
            <button type="button" class="link" onClick={() => store.reveal(element)}>
              {store.model.getName(element)}
            </button>
            <OverrideCard store={store} override={override} onChange={overrides.reload} />
          </div>
        );
      })}
      <Note>To enter a crew report, select its breaker. To suppress a sensor, select its bus or branch.</Note>
    </Section>
  );
}
