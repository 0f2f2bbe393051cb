/** Breaker events in the order of their event times, with chatter grouped. */

import { formatMicroseconds } from "../data/history";
import { formatClock, formatDuration } from "../format";
import { LoadStatus, Note, Row, Section, useLoaded, type ViewProps } from "./common";

const WINDOW_US = 600e6;
const POLL_INTERVAL_MS = 3000;
const MAX_EVENTS = 500;
const MAX_ROWS = 60;
/** Changes of one breaker that are this close together form one row. */
const GROUP_GAP_MS = 10_000;
const MIN_CHATTER_COUNT = 4;

interface BreakerEvent {
  breaker_id: string;
  event_time: string;
  position: string;
}

/** Takes events and returns groups, both newest first. */
function groupEvents(events: BreakerEvent[]): BreakerEvent[][] {
  const groups: BreakerEvent[][] = [];
  const oldestGroups = new Map<string, BreakerEvent[]>();
  for (const event of events) {
    const group = oldestGroups.get(event.breaker_id);
    if (group && Date.parse(group.at(-1)!.event_time) - Date.parse(event.event_time) < GROUP_GAP_MS) {
      group.push(event);
    } else {
      groups.push([event]);
      oldestGroups.set(event.breaker_id, groups.at(-1)!);
    }
  }
  return groups;
}

function describeGroup(group: BreakerEvent[]): string {
  if (group.length < MIN_CHATTER_COUNT)
    return group
      .map(({ position }) => position)
      .reverse()
      .join(" → ");
  const durationS = (Date.parse(group[0].event_time) - Date.parse(group.at(-1)!.event_time)) / 1000;
  return `${group.length} changes in ${formatDuration(durationS)}, last ${group[0].position}`;
}

export function EventPanel({ store, picture: { header, mode } }: ViewProps) {
  const isLive = mode.kind === "live";
  const loadGroups = async () => {
    const { events } = await store.api.getJson<{ events: BreakerEvent[] }>("/v1/history/breaker-events", {
      start: formatMicroseconds(header.as_of_us - WINDOW_US),
      end: formatMicroseconds(header.as_of_us),
      known_at: header.version,
      limit: MAX_EVENTS,
    });
    return { groups: groupEvents(events), endMs: header.as_of_us / 1000 };
  };
  const loaded = useLoaded(
    isLive ? "live" : `${header.version} ${header.as_of_us}`,
    loadGroups,
    isLive ? POLL_INTERVAL_MS : 0,
  );
  const { groups = [], endMs } = loaded.value ?? {};
  return (
    <Section title="Breaker events">
      <LoadStatus loaded={loaded} />
      {endMs && (
        <Note>{`${groups.length ? "Reported changes" : "No change was reported"} in the 10 minutes up to ${formatClock(endMs)} UTC.`}</Note>
      )}
      {groups.slice(0, MAX_ROWS).map((group) => (
        <Row
          key={`${group[0].breaker_id} ${group.at(-1)!.event_time}`}
          store={store}
          element={store.model.findElement("breaker", group[0].breaker_id)}
          detail={
            <>
              {group.length >= MIN_CHATTER_COUNT && <span class="tag warning">chatter</span>} {describeGroup(group)}
            </>
          }
        >
          <small>{formatClock(Date.parse(group[0].event_time), 3)}</small>
        </Row>
      ))}
      {groups.length > MAX_ROWS && <Note>For earlier events, go back in time under History.</Note>}
    </Section>
  );
}
