/** The readings behind the selected element's values, and the late readings behind a revision. */

import { useState } from "preact/hooks";
import { formatMicroseconds } from "../data/history";
import type { ElementRef } from "../data/model";
import { formatCode, formatDuration } from "../format";
import { LoadStatus, Note, Remainder, Section, useLoaded, type ViewProps } from "./common";

const MAX_LATE_READINGS = 15;

interface Reading {
  sensor_id: string;
  kind: string;
  value: number | string;
  age_s: number;
  residual_sigmas?: number | null;
  status?: string;
}

interface Provenance {
  readings: Reading[];
  adjacent_readings: Reading[];
  silent_sensor_ids: string[];
}

function renderReading({ sensor_id, kind, value, age_s, residual_sigmas, status }: Reading) {
  const details = [formatCode(kind), `${formatDuration(age_s)} old`, ...(status ? [formatCode(status)] : [])];
  return (
    <div class="item">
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

function ReadingList({ store, element, version }: ViewProps & { element: ElementRef; version: number }) {
  const query = { version, [`${element.kind}_id`]: store.model.getId(element) };
  const loaded = useLoaded(String(version), () => store.api.getJson<Provenance>("/v1/provenance", query));
  if (!loaded.value) return <LoadStatus loaded={loaded} />;
  const { readings, adjacent_readings, silent_sensor_ids } = loaded.value;
  return (
    <>
      {readings.map(renderReading)}
      {!readings.length && <Note>No recent reading measures this element directly.</Note>}
      {silent_sensor_ids.length > 0 && <Note>{`No recent reading: ${silent_sensor_ids.join(", ")}`}</Note>}
      <details>
        <summary>{`Readings on connected elements: ${adjacent_readings.length}`}</summary>
        {adjacent_readings.map(renderReading)}
      </details>
    </>
  );
}

function LateReadingSection({
  store,
  picture: { header },
  area,
  shownVersion,
}: ViewProps & { area: number; shownVersion: number }) {
  const query = {
    time: formatMicroseconds(header.as_of_us),
    from_version: shownVersion,
    to_version: header.version,
    areas: area,
    limit: MAX_LATE_READINGS,
  };
  const loaded = useLoaded(JSON.stringify(query), () =>
    store.api.getJson<{ late_reading_count: number; late_readings: Reading[] }>("/v1/history/changes", query),
  );
  return (
    <Section title={`Late readings in area ${area}`} count={loaded.value?.late_reading_count}>
      <LoadStatus loaded={loaded} />
      {loaded.value?.late_readings.map(renderReading)}
      <Remainder count={loaded.value?.late_reading_count ?? 0} shownCount={MAX_LATE_READINGS} />
    </Section>
  );
}

/** The readings are fetched on request and name their version, because the live picture moves on meanwhile. */
export function ProvenanceSection({ element, ...view }: ViewProps & { element: ElementRef }) {
  const [version, setVersion] = useState<number>();
  const { header, mode } = view.picture;
  if (mode.kind === "history" && mode.baseline) {
    return <LateReadingSection {...view} area={view.store.model.getArea(element)} shownVersion={mode.shownVersion} />;
  }
  const isShown = version !== undefined && (mode.kind === "live" || version === header.version);
  return (
    <Section title={isShown ? `Readings behind version ${version}` : "Readings behind these values"}>
      {version !== header.version && (
        <button type="button" onClick={() => setVersion(header.version)}>
          {isShown ? "Refresh for the displayed version" : "Show readings and residuals"}
        </button>
      )}
      {isShown && <ReadingList {...view} element={element} version={version} />}
    </Section>
  );
}
