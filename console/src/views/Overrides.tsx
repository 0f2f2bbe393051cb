/** Entering, listing and withdrawing crew reports and sensor suppressions. */

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { ElementRef } from "../data/model";
import { fetchElementSensors, findRejectionReason, findSensorElement, type SensorInfo } from "../data/sensors";
import { Evidence, Flag, Label, POSITION_NAMES } from "../data/state";
import { formatCode, formatDateTime, REJECTION_TEXTS } from "../format";
import type { Store } from "../store";
import { Note, Section, type ViewProps } from "./common";
import { type Loaded, LoadedContent, LoadError, useCommandError, useLoaded } from "./loading";

const POLL_INTERVAL_MS = 3000;
const DURATIONS = { "15 minutes": 900, "1 hour": 3600, "4 hours": 14_400, "12 hours": 43_200, "24 hours": 86_400 };
const DEFAULT_DURATION_S = 3600;
const UNTIL_WITHDRAWN = "until withdrawn";
const MAX_REASON_LENGTH = 500;

type OverrideKind = "breaker_position" | "suppression";

interface Override {
  kind: OverrideKind;
  sensor: SensorInfo;
  position: "open" | "closed" | null;
  author: string;
  reason: string;
  created_at: string;
  expires_at: string;
  overruled_at: string | null;
  is_until_withdrawn?: boolean;
  may_be_outdated?: boolean;
}

/** The draft keys of the forms that are being filled in. */
const openFormKeys = new Set<string>();

function reportEndedOverrides(store: Store, earlier: Override[], current: Override[]): void {
  for (const { kind, sensor, author } of earlier) {
    if (current.some((other) => other.kind === kind && other.sensor.sensor_id === sensor.sensor_id)) continue;
    const [entryKey, withdrawalKey] = [false, true].map((flag) => getDraftKey(kind, sensor.sensor_id, flag));
    if (!openFormKeys.has(entryKey) && !openFormKeys.has(withdrawalKey)) continue;
    store.overrideDrafts.delete(withdrawalKey);
    const element = findSensorElement(store.model, sensor);
    const subject =
      kind === "suppression"
        ? `suppression of ${sensor.sensor_id}`
        : `crew report for ${element ? store.model.getName(element) : sensor.sensor_id}`;
    store.update({ error: `The ${subject} by ${author} was withdrawn, or expired, while your form was open.` });
  }
}

function useOverrides(store: Store): Loaded<Override[]> {
  const isLive = store.picture?.mode.kind === "live";
  const previous = useRef<Override[]>([]);
  const load = async () => {
    if (!isLive) return (previous.current = []);
    const overrides = await store.api.getJson<Override[]>("/v1/overrides");
    reportEndedOverrides(store, previous.current, overrides);
    return (previous.current = overrides);
  };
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
  /** The one whose inspector has this form. */
  element?: ElementRef;
  /** The override that is in force. The form refers to the one that was when it opened. */
  current?: Override;
  isWithdrawal?: boolean;
  onClose(): void;
}

function getDraftKey(kind: OverrideKind, sensorId: string, isWithdrawal = false): string {
  return `${kind} ${isWithdrawal} ${sensorId}`;
}

function OverrideForm({ store, kind, sensorId, element, current, isWithdrawal, onClose }: FormProps) {
  const [drafts, draftKey] = [store.overrideDrafts, getDraftKey(kind, sensorId, isWithdrawal)];
  const formElement = useRef<HTMLFormElement>(null);
  useLayoutEffect(() => {
    const setShown = (isShown: boolean) => {
      if (!drafts.has(draftKey)) return;
      drafts.get(draftKey)!.isShown = isShown;
      store.update();
    };
    for (const [name, value] of Object.entries(drafts.get(draftKey)?.fields ?? {})) {
      (formElement.current!.elements.namedItem(name) as HTMLInputElement).value = value;
    }
    setShown(true);
    return () => setShown(false);
  }, [draftKey]);
  const saveDraft = () => {
    const subject = isWithdrawal ? "withdrawal" : kind === "suppression" ? "suppression" : "crew report";
    const fields = Object.fromEntries(new FormData(formElement.current!)) as Record<string, string>;
    drafts.set(draftKey, { description: `${subject} for ${sensorId}`, element, fields, isShown: true });
  };
  const [error, setError] = useCommandError(store, `override of ${sensorId}`);
  // A request that has been sent cannot be recalled, so Cancel is offered only before.
  const [phase, setPhase] = useState<"editing" | "preparing" | "sent">("editing");
  useLayoutEffect(() => {
    if (phase === "editing") openFormKeys.add(draftKey);
    return () => void openFormKeys.delete(draftKey);
  }, [draftKey, phase]);
  const isCancelled = useRef(false);
  const [seen, setSeen] = useState(current);
  const newer = phase === "editing" && current?.created_at !== seen?.created_at ? current : undefined;
  const isReport = kind === "breaker_position" && !isWithdrawal;
  const isManual = isReport && store.model.document.breakers.is_manual?.[element!.index];
  const [duration, setDuration] = useState(
    drafts.get(draftKey)?.fields.duration ?? (isManual ? UNTIL_WITHDRAWN : String(DEFAULT_DURATION_S)),
  );
  const submit = async (form: FormData) => {
    const { time } = await store.api.getJson<{ time: string }>("/v1/time");
    if (isCancelled.current) return;
    setPhase("sent");
    await store.api.sendJson("POST", "/v1/overrides", {
      kind,
      sensor_id: sensorId,
      position: form.get("position"),
      reason: form.get("reason"),
      duration_s: form.get("duration") === UNTIL_WITHDRAWN ? null : Number(form.get("duration")),
      created_at: time,
      replaces: seen?.created_at ?? null,
    });
  };
  return (
    <form
      class="form callout manual"
      ref={formElement}
      onInput={saveDraft}
      onSubmit={(event) => {
        event.preventDefault();
        if (phase !== "editing" || newer) return;
        setPhase("preparing");
        // Until a request fails, it cannot be said that the draft has not been logged.
        drafts.delete(draftKey);
        submit(new FormData(event.currentTarget))
          .then(
            () => isCancelled.current || onClose(),
            (failure: Error) => {
              if (formElement.current) saveDraft();
              setError(failure);
            },
          )
          .finally(() => setPhase("editing"));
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
            {isManual && <option value={UNTIL_WITHDRAWN}>Never: it lasts until withdrawn</option>}
          </select>
        </label>
      )}
      {newer && (
        <p class="callout warning" role="alert">
          {`${newer.author} has entered a newer override meanwhile: ${newer.position ?? "suppressed"}, “${newer.reason}”. `}
          <button type="button" class="link" onClick={() => setSeen(newer)}>
            {isWithdrawal ? "Withdraw that one instead" : "Replace it"}
          </button>
        </p>
      )}
      <div class="actions">
        <button class="primary" aria-disabled={phase !== "editing" || Boolean(newer)}>
          {phase !== "editing"
            ? "Saving…"
            : isWithdrawal
              ? "Log withdrawal"
              : isReport
                ? "Log report"
                : "Log suppression"}
        </button>
        <button
          type="button"
          disabled={phase === "sent"}
          onClick={() => {
            isCancelled.current = true;
            drafts.delete(draftKey);
            onClose();
          }}
        >
          Cancel
        </button>
      </div>
      <Note>{`This is logged under the name ${store.api.session.name}, and every operator sees it.`}</Note>
      {error && <Note isError>{error}</Note>}
    </form>
  );
}

/** Says what the displayed version has made of an override. */
function describeEffect({ store, picture }: ViewProps, override: Override): [tag: string, explanation?: string] {
  const { kind, sensor, position, overruled_at } = override;
  if (overruled_at)
    return [
      "overruled",
      `Newer readings contradicted it at ${formatDateTime(Date.parse(overruled_at))}. It never applies again.`,
    ];
  if (picture.header.as_of_us / 1000 < Date.parse(override.created_at))
    return ["not applied", "The displayed version is older than it."];
  if (kind === "suppression") return ["applied"];
  const element = findSensorElement(store.model, sensor);
  if (element?.kind !== "breaker") return ["not applied", "The grid model has no such breaker."];
  const { label, flags, evidence, lastReportPosition, lastReportTimeMs } = picture.state.getBreaker(
    element.index,
    store.ageS,
  );
  if (evidence === Evidence.override && flags & Flag.conflict) return ["overruled", "Other readings contradict it."];
  if (label !== Label.unknown && flags & Flag.override) return ["applied"];
  const reported = POSITION_NAMES[lastReportPosition];
  if (evidence === Evidence.conflict)
    return ["disputed", `The sensor reports ${reported}, so only the flows can decide.`];
  if (evidence !== Evidence.fresh || lastReportTimeMs < Date.parse(override.created_at))
    return ["not applied", "The displayed version does not use it."];
  return [reported === position ? "confirmed" : "not applied", `The sensor has since reported ${reported}.`];
}

function OverrideCard({ override, onChange, ...view }: ViewProps & { override: Override; onChange(): void }) {
  const { store } = view;
  const [effect, explanation] = describeEffect(view, override);
  const { kind, sensor, position, author, reason, created_at, expires_at } = override;
  const [isWithdrawing, setIsWithdrawing] = useState(
    store.overrideDrafts.has(getDraftKey(kind, sensor.sensor_id, true)),
  );
  const close = () => {
    setIsWithdrawing(false);
    onChange();
  };
  return (
    <>
      <div class="item callout manual">
        <div>
          <strong>
            {position ? `Crew report: ${position.toUpperCase()}` : `Suppressed: ${sensor.sensor_id}`}{" "}
            <span class={effect === "applied" ? "tag manual" : "tag warning"}>{effect}</span>
            {override.may_be_outdated && <span class="tag warning">may be outdated</span>}
          </strong>
          <span>{reason}</span>
          <small>{`by ${author} at ${formatDateTime(Date.parse(created_at))}, until ${override.is_until_withdrawn ? "withdrawn" : formatDateTime(Date.parse(expires_at))}`}</small>
          {explanation && <span>{explanation}</span>}
        </div>
        {canOverride(store) && !isWithdrawing && (
          <button type="button" class="small" onClick={() => setIsWithdrawing(true)}>
            Withdraw
          </button>
        )}
      </div>
      {isWithdrawing && (
        <OverrideForm
          store={store}
          kind={kind}
          sensorId={sensor.sensor_id}
          element={findSensorElement(store.model, sensor)}
          current={override}
          isWithdrawal
          onClose={close}
        />
      )}
    </>
  );
}

export function CrewReportSection({ breaker, ...view }: ViewProps & { breaker: number }) {
  const { store } = view;
  const overrides = useOverrides(store);
  const breakerId = store.model.getId({ kind: "breaker", index: breaker });
  const [isEditing, setIsEditing] = useState(store.overrideDrafts.has(getDraftKey("breaker_position", breakerId)));
  const report = overrides.value?.find(
    ({ kind, sensor }) => kind === "breaker_position" && sensor.sensor_id === breakerId,
  );
  const close = () => {
    setIsEditing(false);
    overrides.reload();
  };
  if (!report && !overrides.error && !canOverride(store)) return null;
  return (
    <Section title="Crew report">
      <LoadedContent loaded={overrides} subject="The crew reports">
        {() => report && <OverrideCard {...view} override={report} onChange={overrides.reload} />}
      </LoadedContent>
      {canOverride(store) &&
        (isEditing ? (
          <OverrideForm
            store={store}
            kind="breaker_position"
            sensorId={breakerId}
            element={{ kind: "breaker", index: breaker }}
            current={report}
            onClose={close}
          />
        ) : (
          <button type="button" onClick={() => setIsEditing(true)}>
            Enter a crew report
          </button>
        ))}
    </Section>
  );
}

export function SensorSection({ store, picture, element }: ViewProps & { element: ElementRef }) {
  const { model, api } = store;
  const editedIds = useRef(new Set<string>()).current;
  const overrides = useOverrides(store);
  const sensors = useLoaded(model.document.model_hash, async () => {
    const isManualPoint = ({ sensor_id }: SensorInfo) =>
      model.document.breakers.is_manual?.[model.findElement("breaker", sensor_id)?.index ?? -1];
    return (await fetchElementSensors(api, model, element)).filter((sensor) => !isManualPoint(sensor));
  });
  const renderSensor = ({ sensor_id, sensor_index, kind, side }: SensorInfo) => {
    const suppression = overrides.value?.find(
      (item) => item.kind === "suppression" && item.sensor.sensor_id === sensor_id,
    );
    const reason = findRejectionReason(picture.rejectionPairs, sensor_index);
    if (store.overrideDrafts.has(getDraftKey("suppression", sensor_id))) editedIds.add(sensor_id);
    const close = () => {
      editedIds.delete(sensor_id);
      overrides.reload();
    };
    return (
      <div key={sensor_id}>
        {suppression ? (
          <OverrideCard store={store} picture={picture} override={suppression} onChange={overrides.reload} />
        ) : (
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
                onClick={() => editedIds.add(sensor_id) && store.update()}
              >
                Suppress
              </button>
            )}
          </div>
        )}
        {editedIds.has(sensor_id) && canOverride(store) && (
          <OverrideForm
            store={store}
            kind="suppression"
            sensorId={sensor_id}
            element={element}
            current={suppression}
            onClose={close}
          />
        )}
      </div>
    );
  };
  return (
    <Section title="Sensors" count={sensors.value?.length}>
      <LoadError loaded={overrides} subject="The suppressions" />
      <LoadedContent loaded={sensors} subject="The sensors">
        {(items) => items.map(renderSensor)}
      </LoadedContent>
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
      <LoadedContent loaded={overrides} subject="The overrides">
        {(items) =>
          items.map((override) => {
            const element = findSensorElement(store.model, override.sensor);
            return (
              <div class="form" key={`${override.kind} ${override.sensor.sensor_id}`}>
                {element && (
                  <button type="button" class="link" onClick={() => store.reveal(element)}>
                    {store.model.getName(element)}
                  </button>
                )}
                <OverrideCard store={store} picture={picture} override={override} onChange={overrides.reload} />
              </div>
            );
          })
        }
      </LoadedContent>
      <Note>To enter a crew report, select its breaker. To suppress a sensor, select its bus or branch.</Note>
    </Section>
  );
}
