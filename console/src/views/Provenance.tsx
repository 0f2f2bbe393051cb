/** The readings behind the selected element's values. */

import { useState } from "preact/hooks";
import type { ElementRef } from "../data/model";
import { formatCode, formatDuration } from "../format";
import { LoadStatus, Note, Section, useLoaded, type ViewProps } from "./common";

interface Provenance {
  readings: {
    sensor_id: string;
    kind: string;
    value: number | string;
    age_s: number;
    residual_sigmas: number | null;
    status: string;
  }[];
}

function ReadingTable({ store, element, version }: ViewProps & { element: ElementRef; version: number }) {
  const query = { version, [`${element.kind}_id`]: store.model.getId(element) };
  const loaded = useLoaded(String(version), () => store.api.getJson<Provenance>("/v1/provenance", query));
  return (
    <>
      <LoadStatus loaded={loaded} />
      {loaded.value?.readings.map(({ sensor_id, kind, value, age_s, residual_sigmas, status }) => (
        <div class="item">
          <div>
            <span>{sensor_id}</span>
            <small>{`${formatCode(kind)}, ${formatDuration(age_s)} old, ${formatCode(status)}`}</small>
          </div>
          <span class="row-end">
            {typeof value === "number" ? Number(value.toPrecision(5)) : value}
            {residual_sigmas !== null && <small>{`residual ${residual_sigmas.toFixed(1)} σ`}</small>}
          </span>
        </div>
      ))}
      {loaded.value?.readings.length === 0 && <Note>No reading measures this element directly.</Note>}
    </>
  );
}

/** The readings are fetched on request and name their version, because the live picture moves on meanwhile. */
export function ProvenanceSection({ element, ...view }: ViewProps & { element: ElementRef }) {
  const [version, setVersion] = useState<number>();
  const { header, mode } = view.picture;
  if (mode.kind === "history" && mode.baseline) return null;
  const isOutdated = version !== undefined && version !== header.version;
  const isShown = version !== undefined && (mode.kind === "live" || !isOutdated);
  return (
    <Section title={isShown ? `Readings behind version ${version}` : "Readings behind these values"}>
      {isShown && <ReadingTable {...view} element={element} version={version} />}
      {version !== header.version && (
        <button type="button" onClick={() => setVersion(header.version)}>
          {isShown ? "Refresh for the displayed version" : "Show readings and residuals"}
        </button>
      )}
    </Section>
  );
}
