/** The alarm list that all operators share: acknowledging, shelving, and the alarms that have closed. */

import { createContext } from "preact";
import { useContext, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { type Alarm, AlarmChangedError, type AlarmGroup, needsAcknowledgement, PRIORITY_RANKS } from "../data/alarms";
import { computeLoadingBound } from "../data/loadings";
import type { ElementRef } from "../data/model";
import { BranchColumn, BusColumn, getAnalog, Label, LABEL_NAMES } from "../data/state";
import { formatClock, formatCount, formatDateTime, formatDuration, formatNumber, formatSigma } from "../format";
import type { Picture, Store } from "../store";
import { AnalogValue, Note, Section, type ViewProps } from "./common";
import { growLimit, HeldOrder, List, More } from "./lists";
import { LoadedContent, useCommandError, useLoaded } from "./loading";

const INITIAL_GROUP_COUNT = 25;
const INITIAL_MEMBER_COUNT = 20;
const HISTORY_POLL_INTERVAL_MS = 10_000;
const SHELF_DURATIONS = { "15 minutes": 900, "1 hour": 3600, "4 hours": 14_400, "12 hours": 43_200 };
const MAX_REASON_LENGTH = 500;
/** The open alarms mention a gap in their evaluation for this long, and the closed ones always. */
const GAP_NOTICE_DURATION_MS = 900_000;
const INITIAL_GAP_COUNT = 2;

/** The displayed picture, if it is current. Only its readers are rendered again for each version. */
const CurrentPicture = createContext<Picture | undefined>(undefined);

const KIND_TEXTS: Record<Alarm["kind"], string> = {
  overload: "overload",
  undervoltage: "undervoltage",
  overvoltage: "overvoltage",
  breaker_conflict: "breaker report contradicted",
  loss_of_supply: "loss of supply",
  silent_gateway: "silent gateway",
  unknown_region: "unknown voltages",
  contingency: "N-1 risk",
};

/** The date is left out on the present day. */
function formatAlarmTime(store: Store, time: string): string {
  const isToday = Math.floor(store.nowMs / 864e5) === Math.floor(Date.parse(time) / 864e5);
  return `${isToday ? "" : `${time.slice(0, 10)} `}${formatClock(Date.parse(time))}`;
}

function describeCondition({ kind, worst, cause }: Alarm): string {
  if (kind === "contingency") return `${KIND_TEXTS[kind]}, simulated. ${cause}`;
  if (!worst) return KIND_TEXTS[kind];
  const unit = kind === "overload" ? "%" : "pu";
  return `${KIND_TEXTS[kind]}, worst ${worst.is_lower_bound ? "at least " : ""}${formatNumber(worst.value, unit, worst.sigma)} ± ${formatSigma(worst.sigma)} ${unit}, ${worst.label}`;
}

function describeProgress(store: Store, alarm: Alarm): string {
  const start = formatAlarmTime(store, alarm.started_at);
  return [
    alarm.ended_at ? `${start} to ${formatAlarmTime(store, alarm.ended_at)}, ended` : `since ${start}`,
    alarm.occurrence_count > 1 && `${alarm.occurrence_count} times`,
    alarm.acknowledged_by && `acknowledged by ${alarm.acknowledged_by}`,
    alarm.shelved_until &&
      `shelved by ${alarm.shelved_by} until ${formatAlarmTime(store, alarm.shelved_until)}: ${alarm.shelf_reason}`,
  ]
    .filter(Boolean)
    .join(", ");
}

/** Filled until it is acknowledged. The letter repeats the colour. */
function PriorityMark({ alarm: { priority, state } }: { alarm: Alarm }) {
  const description = `${priority} priority, ${state === "returned" ? "ended, unacknowledged" : state}`;
  return (
    <span class={`priority ${priority} ${state}`} role="img" title={description} aria-label={description}>
      {priority[0].toUpperCase()}
    </span>
  );
}

function ShelfForm({ onSubmit, onClose }: { onSubmit(reason: string, durationS: number): void; onClose(): void }) {
  return (
    <form
      class="form callout manual"
      onSubmit={(event) => {
        event.preventDefault();
        const form = new FormData(event.currentTarget);
        onSubmit(String(form.get("reason")), Number(form.get("duration")));
      }}
    >
      <label>
        Reason
        <input name="reason" required maxLength={MAX_REASON_LENGTH} autocomplete="off" />
      </label>
      <label>
        Returns after
        <select name="duration">
          {Object.entries(SHELF_DURATIONS).map(([title, seconds]) => (
            <option value={seconds}>{title}</option>
          ))}
        </select>
      </label>
      <div class="actions">
        <button class="primary">Shelve for everyone</button>
        <button type="button" onClick={onClose}>
          Cancel
        </button>
      </div>
    </form>
  );
}

function AlarmCommands({ store, alarms }: { store: Store; alarms: Alarm[] }) {
  /** The alarms that the operator saw when the form opened. */
  const [shelving, setShelving] = useState<Alarm[]>();
  const [isPending, setIsPending] = useState(false);
  const [error, setError] = useCommandError(store, alarms[0].name);
  const draft = useRef<Alarm[] | undefined>(undefined);
  draft.current = isPending ? undefined : shelving;
  useLayoutEffect(
    () => () => {
      const name = draft.current?.[0].name;
      if (name) store.update({ error: `${name} was not shelved: its row changed before the form was sent.` });
    },
    [],
  );
  const { state } = alarms[0];
  if (!store.canOperate || state === "closed") return null;
  const send = (command: Promise<void>) => {
    setIsPending(true);
    setError(undefined);
    command
      .then(
        () => setShelving(undefined),
        (failure: Error) => {
          setError(failure);
          // The form adopts newer revisions only once the operator has been told of the change.
          if (!(failure instanceof AlarmChangedError)) return;
          const current = store.alarms.findCurrent(shelving ?? []);
          if (current.length) setShelving(current);
        },
      )
      .finally(() => setIsPending(false));
  };
  const renderButton = (title: string, onClick: () => void) => (
    <button type="button" class="small" aria-disabled={isPending} onClick={() => isPending || onClick()}>
      {title}
    </button>
  );
  const suffix = alarms.length > 1 ? " all" : "";
  return (
    <>
      <span class="alarm-commands">
        {alarms.some(needsAcknowledgement) &&
          renderButton(`Ack${suffix}`, () => send(store.alarms.acknowledge(alarms)))}
        {state === "shelved"
          ? renderButton(`Unshelve${suffix}`, () => send(store.alarms.shelve(alarms, "", 0)))
          : renderButton("Shelve…", () => setShelving(alarms))}
      </span>
      {shelving && (
        <ShelfForm
          onSubmit={(reason, durationS) => isPending || send(store.alarms.shelve(shelving, reason, durationS))}
          onClose={() => setShelving(undefined)}
        />
      )}
      {error && <Note isError>{error}</Note>}
    </>
  );
}

function findAlarmElement({ model }: Store, { element_kind, element_id, key }: Alarm): ElementRef | undefined {
  // The branch's ID may be that of another model.
  return element_kind === "branch"
    ? model.findBranchByKey(Number(key.split("/")[1]))
    : model.findElement(element_kind, element_id);
}

/** An alarm keeps its worst value and its priority, which the present may be far from. */
function PresentValue({ store, alarm }: { store: Store; alarm: Alarm }) {
  const picture = useContext(CurrentPicture);
  const element = useMemo(() => findAlarmElement(store, alarm), [store.model, alarm]);
  if (!picture || !element || store.isAreaStale(store.model.getArea(element))) return null;
  const { state } = picture;
  const isLoading = element.kind === "branch";
  const bound = isLoading ? computeLoadingBound(state, store.model.geometry, element.index) : undefined;
  const analog = isLoading
    ? (bound ?? getAnalog(state.branches, element.index, BranchColumn.loading))
    : getAnalog(state.buses, element.index, BusColumn.voltage);
  if (analog.label === Label.unknown) return null;
  return (
    <span class="present-value">
      now <AnalogValue analog={analog} unit={isLoading ? "%" : "pu"} isLowerBound={Boolean(bound)} />
      {`, ${LABEL_NAMES[analog.label]}`}
    </span>
  );
}

function AlarmRow({ store, alarm, hasCommands = true }: { store: Store; alarm: Alarm; hasCommands?: boolean }) {
  const reveal = () => {
    const element = findAlarmElement(store, alarm);
    if (element) store.reveal(element);
    else store.update({ error: `The grid model of the displayed version has no ${alarm.name}.` });
  };
  return (
    <div class={`alarm-row ${alarm.state}`} role="listitem">
      <PriorityMark alarm={alarm} />
      <button type="button" class="alarm-text" title={`${alarm.name}. Probable cause: ${alarm.cause}`} onClick={reveal}>
        <span class="alarm-title">{alarm.name}</span>
        <span>{describeCondition(alarm)}</span>
        <small>
          {alarm.is_unknown && !alarm.ended_at && <span class="unknown">now unknown, </span>}
          {describeProgress(store, alarm)}
        </small>
        {alarm.worst && !alarm.ended_at && <PresentValue store={store} alarm={alarm} />}
      </button>
      {hasCommands && <AlarmCommands store={store} alarms={[alarm]} />}
    </div>
  );
}

function describeMembers(alarms: Alarm[]): string {
  const counts = new Map<Alarm["kind"], number>();
  for (const { kind } of alarms) counts.set(kind, (counts.get(kind) ?? 0) + 1);
  return [...counts].map(([kind, count]) => `${formatCount(count)} × ${KIND_TEXTS[kind]}`).join(", ");
}

function AlarmMembers({ store, alarms }: { store: Store; alarms: Alarm[] }) {
  const [limit, setLimit] = useState(INITIAL_MEMBER_COUNT);
  return (
    <div class="alarm-members">
      <HeldOrder items={alarms.slice(0, limit)} getKey={({ id }) => id}>
        {(alarm) => <AlarmRow key={alarm.id} store={store} alarm={alarm} />}
      </HeldOrder>
      <More count={alarms.length} shownCount={limit} onClick={() => setLimit(growLimit(limit))} />
    </div>
  );
}

function GroupRow({ store, group: { alarms } }: { store: Store; group: AlarmGroup }) {
  const [isOpen, setIsOpen] = useState(false);
  const active = alarms.filter((alarm) => !alarm.ended_at);
  const first = active[0] ?? alarms[0];
  if (alarms.length === 1) return <AlarmRow key={first.id} store={store} alarm={first} />;
  const unknownCount = active.filter((alarm) => alarm.is_unknown).length;
  const ended = alarms.filter((alarm) => alarm.ended_at);
  const isEndedWorse = ended.length > 0 && PRIORITY_RANKS[ended[0].priority] < PRIORITY_RANKS[first.priority];
  const unacknowledgedCount = alarms.filter(needsAcknowledgement).length;
  const start = alarms.reduce((earliest, { started_at }) => (started_at < earliest ? started_at : earliest), "9");
  const counts = [
    `first at ${formatAlarmTime(store, start)}`,
    `${formatCount(active.length - unknownCount)} active`,
    unknownCount > 0 && `${formatCount(unknownCount)} now unknown`,
    ended.length > 0 &&
      `${formatCount(ended.length)} ended${isEndedWorse ? ` (up to ${ended[0].priority} priority)` : ""}`,
    `${formatCount(unacknowledgedCount)} unacknowledged`,
  ];
  return (
    <div role="listitem">
      <div class={`alarm-row ${unacknowledgedCount ? "unacknowledged" : first.state}`}>
        <PriorityMark alarm={unacknowledgedCount && active.length ? { ...first, state: "unacknowledged" } : first} />
        <button type="button" class="alarm-text" aria-expanded={isOpen} onClick={() => setIsOpen(!isOpen)}>
          <span class="alarm-title" title={first.cause}>{`${isOpen ? "▾" : "▸"} ${first.cause}`}</span>
          <span>{describeMembers(alarms)}</span>
          <small>{counts.filter(Boolean).join(", ")}</small>
        </button>
        <AlarmCommands store={store} alarms={alarms} />
      </div>
      {isOpen && <AlarmMembers store={store} alarms={alarms} />}
    </div>
  );
}

function GroupList({ store, groups }: { store: Store; groups: AlarmGroup[] }) {
  const [limit, setLimit] = useState(INITIAL_GROUP_COUNT);
  return (
    <div role="list">
      <HeldOrder items={groups.slice(0, limit)} getKey={({ id }) => id}>
        {(group) => <GroupRow key={group.id} store={store} group={group} />}
      </HeldOrder>
      <More count={groups.length} shownCount={limit} onClick={() => setLimit(growLimit(limit))} />
    </div>
  );
}

function ClosedAlarms({ store, page }: { store: Store; page?: number }) {
  const [isContinued, setIsContinued] = useState(false);
  const loaded = useLoaded(
    "history",
    () => store.api.getJson<{ alarms: Alarm[]; next_page: number | null }>("/v1/alarms/history", { page }),
    page === undefined && !isContinued ? HISTORY_POLL_INTERVAL_MS : 0,
  );
  return (
    <LoadedContent loaded={loaded} subject="The closed alarms">
      {({ alarms, next_page }) => (
        <div role="list">
          <List items={alarms} limit={INITIAL_GROUP_COUNT}>
            {(alarm) => <AlarmRow key={alarm.id} store={store} alarm={alarm} />}
          </List>
          {!alarms.length && next_page === null && <Note>No alarm has closed yet.</Note>}
          {next_page !== null &&
            (isContinued ? (
              <ClosedAlarms store={store} page={next_page} />
            ) : (
              <button type="button" onClick={() => setIsContinued(true)}>
                Earlier alarms
              </button>
            ))}
        </div>
      )}
    </LoadedContent>
  );
}

function GapNotices({ store, sinceMs }: { store: Store; sinceMs: number }) {
  const gaps = [...store.alarms.gaps.values()].filter(({ end }) => Date.parse(end) >= sinceMs).reverse();
  return (
    <List items={gaps} limit={INITIAL_GAP_COUNT}>
      {({ start, end, max_interval_s }) => (
        <p key={start} class="callout warning">
          {`Brief alarms may be missing from ${formatAlarmTime(store, start)} to ${formatAlarmTime(store, end)}: the checks were up to ${formatDuration(max_interval_s)} apart. Events and History cover that time.`}
        </p>
      )}
    </List>
  );
}

export function AlarmPanel({ store, picture }: ViewProps) {
  const [view, setView] = useState<"Open" | "Shelved" | "Closed">("Open");
  const { summary, isStale, asOfMs, error } = store.alarms;
  const groups = view === "Shelved" ? summary?.shelvedGroups : summary?.groups;
  // The same element is not rendered again, so thousands of alarms cost nothing for each version.
  const list = useMemo(() => groups && <GroupList key={view} store={store} groups={groups} />, [groups]);
  const counts = { Open: summary?.count, Shelved: summary?.shelvedCount, Closed: undefined };
  return (
    <CurrentPicture.Provider value={picture.mode.kind === "live" && !store.isStale ? picture : undefined}>
      <Section title="Newest unacknowledged">
        <div class={isStale ? "newest outdated" : "newest"} role="list">
          {summary?.newest ? (
            <AlarmRow store={store} alarm={summary.newest} hasCommands={false} />
          ) : (
            <Note>
              {isStale
                ? "Not known."
                : summary?.shelvedCount
                  ? `None, apart from the ${formatCount(summary.shelvedCount)} on the shelf.`
                  : "Every alarm is acknowledged."}
            </Note>
          )}
        </div>
      </Section>
      <Section title="Alarms">
        <div class="segmented" role="group">
          {(["Open", "Shelved", "Closed"] as const).map((name) => (
            <button type="button" aria-pressed={name === view} onClick={() => setView(name)}>
              {counts[name] === undefined ? name : `${name} ${formatCount(counts[name])}`}
            </button>
          ))}
        </div>
        {isStale && (summary || error) && (
          <p class="callout alarm" role="alert">
            {`Alarms may be missing: ${asOfMs ? `the list is from ${formatDateTime(asOfMs)}` : "no version has been checked"}. ${error ?? ""}`}
          </p>
        )}
        <GapNotices store={store} sinceMs={view === "Closed" ? 0 : store.nowMs - GAP_NOTICE_DURATION_MS} />
        {picture.mode.kind !== "live" && (
          <Note>These are the alarms of the present, not of the displayed version.</Note>
        )}
        {view === "Closed" ? (
          <ClosedAlarms store={store} />
        ) : (
          <div class={isStale ? "outdated" : undefined}>{list}</div>
        )}
        {view !== "Closed" && !isStale && !groups?.length && <Note>{`No alarm is ${view.toLowerCase()}.`}</Note>}
      </Section>
    </CurrentPicture.Provider>
  );
}
