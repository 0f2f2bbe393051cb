/** Breaker events in the order of their event times, with chatter grouped. */

import { formatMicroseconds } from "../data/history";
import { formatClock, formatDuration } from "../format";
import { LoadStatus, Note, Row, Section, useLoaded, type ViewProps } from "./common";

const WINDOW_US = 600e6;
const POLL_INTERVAL_MS = 3000;
const MAX_ROWS = 60;

interface EventGroup {
  breaker_id: string;
  first_event_time: string;
  last_event_time: string;
  change_count: number;
  previous_position: string;
  position: string;
  is_chatter: boolean;
}

interface EventReport {
  group_count: number;
  groups: EventGroup[];
}

function describeGroup({ change_count, previous_position, position, first_event_time, last_event_time }: EventGroup) {
  if (change_count === 1) return `${previous_position} → ${position}`;
  const durationS = (Date.parse(last_event_time) - Date.parse(first_event_time)) / 1000;
  return `${change_count} changes in ${formatDuration(durationS)}, last ${position}`;
}

export function EventPanel({ store, picture: { header, mode } }: ViewProps) {
  const isLive = mode.kind === "live";
  const loadGroups = () =>
    store.api
      .getJson<EventReport>("/v1/history/breaker-events", {
        start: formatMicroseconds(header.as_of_us - WINDOW_US),
        end: formatMicroseconds(header.as_of_us),
        known_at: header.version,
        limit: MAX_ROWS,
      })
      .then((report) => ({ ...report, endMs: header.as_of_us / 1000 }));
  const loaded = useLoaded(
    isLive ? "live" : `${header.version} ${header.as_of_us}`,
    loadGroups,
    isLive ? POLL_INTERVAL_MS : 0,
  );
  const { groups = [], group_count = 0, endMs } = loaded.value ?? {};
  return (
    <Section title="Breaker events">
      <LoadStatus loaded={loaded} />
      {endMs && (
        <Note>{`${groups.length ? "Reported changes" : "No change was reported"} in the 10 min up to ${formatClock(endMs)} UTC.`}</Note>
      )}
      {groups.map((group) => (
        <Row
          key={`${group.breaker_id} ${group.first_event_time}`}
          store={store}
          element={store.model.findElement("breaker", group.breaker_id)}
          detail={
            <>
              {group.is_chatter && <span class="tag warning">chatter</span>} {describeGroup(group)}
            </>
          }
        >
          <small>{formatClock(Date.parse(group.last_event_time), 3)}</small>
        </Row>
      ))}
      {group_count > MAX_ROWS && <Note>For earlier events, go back in time under History.</Note>}
    </Section>
  );
}
