/** Moves along both time axes: the time of the grid, and the version up to which readings are known. */

import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import type { Difference } from "../data/analysis";
import { showHistory, showTime } from "../actions/history";
import { type Analog, BranchColumn, BusColumn, Label, LABEL_NAMES } from "../data/state";
import { formatDateTime, formatNumber, type Unit } from "../format";
import { getComparison } from "../store";
import { describePosition, Marker, Note, Row, Section, type ViewProps } from "./common";
import { MoreRanked } from "./lists";

const TIME_STEPS = { "−10 min": -600, "−1 min": -60, "−10 s": -10, "+10 s": 10, "+1 min": 60 };

/** The prefix and the unit of each compared column. */
const BUS_QUANTITIES: Record<number, [string, Unit]> = {
  [BusColumn.voltage]: ["", "pu"],
  [BusColumn.pInjection]: ["", "MW"],
  [BusColumn.qInjection]: ["", "Mvar"],
};
const BRANCH_QUANTITIES: Record<number, [string, Unit]> = {
  [BranchColumn.pFrom]: ["", "MW"],
  [BranchColumn.qFrom]: ["", "Mvar"],
  [BranchColumn.pTo]: ["to end ", "MW"],
  [BranchColumn.qTo]: ["to end ", "Mvar"],
};

type VersionRange = [first: number, last: number];

/** A restore skips far more numbers than this, so the list is requested again after one. */
const SKIPPED_RANGES_REFRESH_COUNT = 100_000;

function useSkippedRanges({ store }: ViewProps, latestVersion: number): VersionRange[] {
  const [ranges, setRanges] = useState<VersionRange[]>([]);
  useEffect(() => {
    store.api
      .getJson<{ skipped_ranges?: VersionRange[] }>(`/v1/versions/${latestVersion}`)
      .then((info) => setRanges(info.skipped_ranges ?? []))
      .catch(() => undefined); // A skipped version is then reported when it is chosen.
  }, [Math.floor(latestVersion / SKIPPED_RANGES_REFRESH_COUNT)]);
  return ranges;
}

/** Counts the existing versions up to `version`. */
function toPosition(version: number, skipped: VersionRange[]): number {
  return skipped.reduce((position, [first, last]) => position - (last < version ? last - first + 1 : 0), version);
}

function toVersion(position: number, skipped: VersionRange[]): number {
  return skipped.reduce((version, [first, last]) => version + (first <= version ? last - first + 1 : 0), position);
}

/** Applies its value on release, so that dragging sends one query. */
function VersionSlider(props: {
  name: string;
  min: number;
  max: number;
  value: number;
  skipped: VersionRange[];
  onCommit(version: number): void;
}) {
  const [drag, setDrag] = useState<{ value: number; max: number }>();
  const value = drag?.value ?? props.value;
  const getVersion = (input: HTMLInputElement) => toVersion(input.valueAsNumber, props.skipped);
  return (
    <label>
      {`${props.name} ${value}`}
      <input
        type="range"
        aria-label={props.name}
        min={toPosition(props.min, props.skipped)}
        max={toPosition(drag?.max ?? props.max, props.skipped)}
        value={toPosition(value, props.skipped)}
        onInput={(event) => setDrag({ value: getVersion(event.currentTarget), max: drag?.max ?? props.max })}
        onChange={(event) => {
          props.onCommit(getVersion(event.currentTarget));
          setDrag(undefined);
        }}
      />
    </label>
  );
}

function DifferenceRow({
  store,
  difference: { element, column, before, after },
}: ViewProps & { difference: Difference }) {
  const { kind } = element;
  const describe = ({ value, label }: Pick<Analog, "value" | "label">) => {
    if (label === Label.unknown) return "unknown";
    if (kind === "breaker") return describePosition(value);
    const [name, unit] = (kind === "bus" ? BUS_QUANTITIES : BRANCH_QUANTITIES)[column];
    return `${name}${formatNumber(value, unit)} ${unit}`;
  };
  const detail = `was shown as ${describe(before)}${before.label ? `, ${LABEL_NAMES[before.label]}` : ""}`;
  return (
    <Row store={store} element={element} icon={<Marker name="revised" />} detail={detail}>
      {describe(after)}
      {after.label !== Label.unknown && <small>{LABEL_NAMES[after.label]}</small>}
    </Row>
  );
}

export function ShareLink() {
  const [copiedUrl, setCopiedUrl] = useState<string>();
  const copy = () => navigator.clipboard.writeText(location.href).then(() => setCopiedUrl(location.href));
  return (
    <Section title="Share this view">
      <div class="item">
        <input aria-label="Link to this view" readOnly value={location.href} style={{ flex: 1 }} />
        <button type="button" onClick={copy}>
          {copiedUrl === location.href ? "Copied" : "Copy"}
        </button>
      </div>
    </Section>
  );
}

export function HistoryPanel(view: ViewProps) {
  const { store, picture } = view;
  const { mode, header, differences } = picture;
  const latestVersion = Math.max(header.version, store.live?.encoded.header.version ?? 0);
  const shownVersion = mode.kind === "history" ? mode.shownVersion : header.version;
  const skipped = useSkippedRanges(view, latestVersion);
  const isRevised = header.version !== shownVersion;
  const asOfMs = header.as_of_us / 1000;
  const requestedTimeMs = mode.kind === "history" ? mode.requestedTimeMs : undefined;
  const timeMs = requestedTimeMs ?? asOfMs;
  const showKnowledge = (knownVersion: number) => showHistory(store, shownVersion, knownVersion, requestedTimeMs);
  const comparison = getComparison(mode, header);
  const formatTime = () => new Date(timeMs).toISOString().slice(0, 19);
  const [typedTime, setTypedTime] = useState(formatTime);
  useLayoutEffect(() => setTypedTime(formatTime()), [mode.kind !== "live" && timeMs]);
  const moveTo = (targetMs: number) => showTime(store, targetMs, isRevised ? latestVersion : 0);
  return (
    <>
      <Section title="Time of the grid">
        <div class="actions">
          {Object.entries(TIME_STEPS).map(([title, seconds]) => (
            <button
              type="button"
              class="small"
              disabled={seconds > 0 && mode.kind === "live"}
              onClick={() => moveTo((store.loadingTimeMs ?? timeMs) + 1000 * seconds)}
            >
              {title}
            </button>
          ))}
        </div>
        <form
          class="item"
          onSubmit={(event) => {
            event.preventDefault();
            moveTo(Date.parse(`${typedTime}Z`));
          }}
        >
          <input
            type="datetime-local"
            aria-label="Time in UTC"
            step="1"
            required
            value={typedTime}
            onInput={(event) => setTypedTime(event.currentTarget.value)}
          />
          <button>Go (UTC)</button>
        </form>
        <div class="form">
          <VersionSlider
            name="Shown in version"
            min={1}
            max={latestVersion}
            value={shownVersion}
            skipped={skipped}
            onCommit={(version) => showHistory(store, version, isRevised ? latestVersion : version)}
          />
        </div>
        {mode.kind === "live" && (
          <button type="button" onClick={() => showHistory(store, header.version)}>
            Freeze this version
          </button>
        )}
      </Section>
      {mode.kind === "history" && (
        <Section title="What is known about it">
          <div class="segmented" role="group">
            <button type="button" aria-pressed={!isRevised} onClick={() => showKnowledge(shownVersion)}>
              As shown then
            </button>
            <button type="button" aria-pressed={isRevised} onClick={() => showKnowledge(latestVersion)}>
              As known now
            </button>
          </div>
          <div class="form">
            <VersionSlider
              name="Known at version"
              min={shownVersion}
              max={latestVersion}
              value={header.version}
              skipped={skipped}
              onCommit={showKnowledge}
            />
          </div>
          <Note>A later version includes the readings that arrived late.</Note>
        </Section>
      )}
      {mode.kind === "history" && <ShareLink />}
      {isRevised && !comparison && (
        <Section title="Revised since it was shown">
          <Note>The grid model changed after the version that was shown, so the two are not compared.</Note>
        </Section>
      )}
      {comparison && (
        <Section title="Revised since it was shown" count={differences.count}>
          {comparison.revision && (
            <Note>{`Compared at ${formatDateTime(comparison.baseline.header.as_of_us / 1000, 1)}, the time of the version that was shown.`}</Note>
          )}
          {differences.items.map((difference) => (
            <DifferenceRow {...view} difference={difference} />
          ))}
          <MoreRanked store={store} ranking={differences} />
          {!differences.count && (
            <Note>No position, voltage, flow or injection differs significantly from what was shown.</Note>
          )}
          <Note>
            Listed are the positions that differ, and the voltages, flows and injections that moved by over 3 sigma or
            became known or unknown. Late readings cause that, and so can a new estimate from the same readings.
          </Note>
        </Section>
      )}
    </>
  );
}
