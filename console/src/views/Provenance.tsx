/** The readings behind the selected element's values, and the late readings behind a revision. */

import { useEffect, useState } from "preact/hooks";
import { formatMicroseconds } from "../data/history";
import type { ElementRef } from "../data/model";
import { Label } from "../data/state";
import { STALE_AFTER_S, type UpdateHeader } from "../data/update";
import { formatCode, formatDuration } from "../format";
import { Note, Section, type ViewProps } from "./common";
import { growLimit, More } from "./lists";
import { LoadedContent, useLoaded } from "./loading";

const INITIAL_LATE_READING_COUNT = 15;
/** The API's limit. */
const MAX_LATE_READING_COUNT = 2000;
const POLL_INTERVAL_MS = 2000;

interface Reading {
  sensor_id: string;
  kind: string;
  value: number | string;
  age_s: number;
  residual_sigmas?: number | null;
  status?: string;
}

interface Provenance {
  version: number;
  as_of: string;
  readings: Reading[];
  adjacent_readings: Reading[];
  silent_sensor_ids: string[];
}

/** `elapsedS` has passed since the as-of time at which the reading had its age and its status. */
function renderReading(
  { sensor_id, kind, value, age_s, residual_sigmas, status }: Reading,
  elapsedS: number,
  isWithheld = false,
) {
  const isPast = isWithheld || elapsedS > STALE_AFTER_S;
  const details = [formatCode(kind), `${formatDuration(age_s + elapsedS)} old`];
  if (status) details.push(`${isPast ? "was " : ""}${formatCode(status)}`);
  return (
    <div key={sensor_id} class={isPast || (status && status !== "used") ? "item outdated" : "item"}>
      <div>
        <span>{sensor_id}</span>
        <small>{details.join(", ")}</small>
      </div>
      <span class="row-end">
        {typeof value === "number" ? Number(value.toPrecision(5)) : value}
        {typeof residual_sigmas === "number" && <small>{`residual ${residual_sigmas.toFixed(1)} σ`}</small>}
      </span>
    </div>
  );
}

function ReadingList({ store, picture: { header, mode, state }, element }: ViewProps & { element: ElementRef }) {
  const isLive = mode.kind === "live";
  const isUnknown =
    element.kind === "breaker"
      ? !state.isBreakerKnown(element.index, store.ageS)
      : (element.kind === "bus" ? state.buses : state.branches).label[element.index] === Label.unknown;
  const query = { version: header.version, [`${element.kind}_id`]: store.model.getId(element) };
  const load = () => store.api.getJson<Provenance>("/v1/provenance", query);
  const loaded = useLoaded(`${isLive || header.version} ${isUnknown}`, load, isLive ? POLL_INTERVAL_MS : 0);
  return (
    <LoadedContent loaded={loaded} subject="The readings">
      {({ version, as_of, readings, adjacent_readings, silent_sensor_ids }) => {
        const elapsedS = isLive ? Math.max(0, store.nowMs - Date.parse(as_of)) / 1000 : 0;
        return (
          <>
            <Note>{`From version ${version}${isLive ? `, which is ${formatDuration(elapsedS)} old` : ""}.`}</Note>
            {readings.map((reading) => renderReading(reading, elapsedS, isUnknown && element.kind === "breaker"))}
            {!readings.length && <Note>No recent reading measures this element directly.</Note>}
            {silent_sensor_ids.length > 0 && <Note>{`No recent reading: ${silent_sensor_ids.join(", ")}`}</Note>}
            <details>
              <summary>{`Readings on connected elements: ${adjacent_readings.length}`}</summary>
              {adjacent_readings.map((reading) => renderReading(reading, elapsedS))}
            </details>
          </>
        );
      }}
    </LoadedContent>
  );
}

function LateReadingSection({
  store,
  picture: { header },
  area,
  shown,
}: ViewProps & { area: number; shown: UpdateHeader }) {
  const [limit, setLimit] = useState(INITIAL_LATE_READING_COUNT);
  const query = {
    time: formatMicroseconds(Math.min(header.as_of_us, shown.as_of_us)),
    from_version: shown.version,
    to_version: header.version,
    areas: area,
  };
  const loaded = useLoaded(JSON.stringify(query), () =>
    store.api.getJson<{ late_reading_count: number; late_readings: Reading[] }>("/v1/history/changes", {
      ...query,
      limit,
    }),
  );
  useEffect(() => void (limit > INITIAL_LATE_READING_COUNT && loaded.reload()), [limit]);
  return (
    <Section title={`Late readings in area ${area}`} count={loaded.value?.late_reading_count}>
      <LoadedContent loaded={loaded} subject="The late readings">
        {({ late_readings, late_reading_count }) => (
          <>
            {late_readings.map((reading) => renderReading(reading, 0))}
            <More
              count={Math.min(late_reading_count, MAX_LATE_READING_COUNT)}
              shownCount={late_readings.length}
              onClick={() => setLimit(Math.min(growLimit(limit), MAX_LATE_READING_COUNT))}
            />
            {late_reading_count > MAX_LATE_READING_COUNT && <Note>The 2,000 most significant can be listed.</Note>}
          </>
        )}
      </LoadedContent>
    </Section>
  );
}

export function ProvenanceSection({ element, ...view }: ViewProps & { element: ElementRef }) {
  const [isOpen, setIsOpen] = useState(false);
  const { mode } = view.picture;
  if (mode.kind === "history" && mode.baseline) {
    return <LateReadingSection {...view} area={view.store.model.getArea(element)} shown={mode.baseline.header} />;
  }
  return (
    <Section title="Readings">
      <button type="button" aria-expanded={isOpen} onClick={() => setIsOpen(!isOpen)}>
        {isOpen ? "Hide the readings" : "Show readings and residuals"}
      </button>
      {isOpen && <ReadingList {...view} element={element} />}
    </Section>
  );
}
