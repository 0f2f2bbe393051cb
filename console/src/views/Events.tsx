/** Breaker events in the order of their event times, with chatter grouped. */

import { useEffect, useState } from "preact/hooks";
import { formatMicroseconds } from "../data/history";
import { formatClock, formatCount, formatDuration } from "../format";
import type { Store } from "../store";
import { Note, Row, Section, type ViewProps } from "./common";
import { growLimit, HeldOrder, More } from "./lists";
import { LoadedContent, useLoaded } from "./loading";

const WINDOW_US = 600e6;
const POLL_INTERVAL_MS = 3000;
const INITIAL_ROW_COUNT = 60;
/** The API's limit. Beyond it, the window moves back instead. */
const MAX_ROW_COUNT = 2000;
const MAX_SPELLED_CHANGE_COUNT = 3;

interface EventGroup {
  breaker_id: string;
  earliest_time: string;
  first_event_time: string;
  last_earliest_time: string;
  last_event_time: string;
  change_count: number;
  previous_position: string;
  position: string;
  positions: string[];
  is_chatter: boolean;
}

interface EventReport {
  as_of: string;
  group_count: number;
  groups: EventGroup[];
}

function describeGroup(group: EventGroup): string {
  const { change_count, previous_position, position, positions, first_event_time, last_event_time } = group;
  if (change_count <= MAX_SPELLED_CHANGE_COUNT) return [previous_position, ...positions].join(" → ");
  const durationS = (Date.parse(last_event_time) - Date.parse(first_event_time)) / 1000;
  return `${change_count} changes in ${formatDuration(durationS)}, last ${position}`;
}

/** Only a change that was reported as it happened has a time; any other has an interval. */
function EventTime({
  group: { earliest_time, first_event_time, last_earliest_time, last_event_time },
}: {
  group: EventGroup;
}) {
  const [earliestMs, lastMs] = [Date.parse(earliest_time), Date.parse(last_event_time)];
  if (earliest_time === first_event_time && last_earliest_time === last_event_time) {
    if (earliestMs === lastMs) return <small>{formatClock(lastMs, 3)}</small>;
    return (
      <>
        <small>{`first ${formatClock(earliestMs, 3)}`}</small>
        <small>{` last ${formatClock(lastMs, 3)}`}</small>
      </>
    );
  }
  return (
    <>
      <small>{`between ${formatClock(earliestMs)}`}</small>
      <small>{` and ${formatClock(1000 * Math.ceil(lastMs / 1000))}`}</small>
    </>
  );
}

function EventRow({ store, group }: { store: Store; group: EventGroup }) {
  const element = store.model.findElement("breaker", group.breaker_id);
  const detail = (
    <>
      {group.is_chatter && <span class="tag warning">chatter</span>} {describeGroup(group)}
    </>
  );
  return (
    <Row store={store} element={element} title={element ? undefined : group.breaker_id} detail={detail}>
      <EventTime group={group} />
    </Row>
  );
}

export function EventPanel({ store, picture: { header, mode } }: ViewProps) {
  const [limit, setLimit] = useState(INITIAL_ROW_COUNT);
  const [earlierEndUs, setEarlierEndUs] = useState<number>();
  const endUs = Math.min(earlierEndUs ?? Infinity, header.as_of_us);
  const isFollowing = mode.kind === "live" && !earlierEndUs;
  const query = {
    start: formatMicroseconds(endUs - WINDOW_US),
    end: formatMicroseconds(endUs),
    known_at: header.version,
    limit,
  };
  const loaded = useLoaded(
    isFollowing ? "live" : `${mode.kind === "live" || header.version} ${endUs}`,
    () => store.api.getJson<EventReport>("/v1/history/breaker-events", query),
    isFollowing ? POLL_INTERVAL_MS : 0,
  );
  useEffect(() => void (limit > INITIAL_ROW_COUNT && loaded.reload()), [limit]);
  const showMore = (groups: EventGroup[]) =>
    limit < MAX_ROW_COUNT
      ? setLimit(Math.min(growLimit(limit), MAX_ROW_COUNT))
      : setEarlierEndUs(1000 * Date.parse(groups.at(-1)!.last_event_time) + 999);
  return (
    <Section title="Breaker events">
      {earlierEndUs && (
        <button type="button" onClick={() => setEarlierEndUs(undefined)}>
          Newest events
        </button>
      )}
      <LoadedContent loaded={loaded} subject="The events">
        {({ as_of, groups, group_count }) => (
          <>
            <Note>
              {groups.length < group_count
                ? `The newest ${formatCount(groups.length)} of ${formatCount(group_count)}`
                : groups.length
                  ? "Reported changes"
                  : "No change was reported"}
              {` in the 10 min up to ${formatClock(Date.parse(as_of))} UTC.`}
            </Note>
            <HeldOrder items={groups} getKey={(group) => `${group.breaker_id} ${group.first_event_time}`}>
              {(group) => <EventRow store={store} group={group} />}
            </HeldOrder>
            <More count={group_count} shownCount={groups.length} onClick={() => showMore(groups)} />
          </>
        )}
      </LoadedContent>
    </Section>
  );
}
