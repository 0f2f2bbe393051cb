/** The page's copy of the server's alarm list. The types mirror gridtwin.protocol.alarms. */

import type { Api } from "./api";
import type { ElementKind } from "./model";
import { CurrencyClaim, readMonotonicClockS } from "./update";

const POLL_INTERVAL_MS = 700;
const MAX_COMMAND_ALARM_COUNT = 2000;
export const PRIORITY_RANKS = { high: 0, medium: 1, low: 2 };

export interface Alarm {
  id: number;
  /** The kind and the element's permanent identity, separated by a slash. Further parts may follow. */
  key: string;
  kind:
    | "overload"
    | "undervoltage"
    | "overvoltage"
    | "breaker_conflict"
    | "loss_of_supply"
    | "silent_gateway"
    | "unknown_region"
    | "contingency";
  priority: keyof typeof PRIORITY_RANKS;
  state: "unacknowledged" | "acknowledged" | "returned" | "shelved" | "closed";
  element_kind: ElementKind;
  element_id: number | string;
  name: string;
  group: string;
  cause: string;
  started_at: string;
  ended_at: string | null;
  is_unknown: boolean;
  worst: { value: number; sigma: number; label: string; limit: number; is_lower_bound?: boolean } | null;
  revision: number;
  annunciated_revision: number;
  occurrence_count: number;
  acknowledged_by: string | null;
  shelved_by: string | null;
  shelved_until: string | null;
  shelf_reason: string | null;
}

/** A time in which the server sampled versions sparsely. One that grows keeps its `start`. */
export interface EvaluationGap {
  start: string;
  end: string;
  max_interval_s: number;
}

interface AlarmList {
  revision: number;
  as_of: string | null;
  age_s: number | null;
  is_complete: boolean;
  alarms: Alarm[];
  /** An API node of release 0.4.0 omits it. */
  gaps?: EvaluationGap[];
}

/** The alarms of one probable cause, the most urgent first. */
export interface AlarmGroup {
  id: string;
  alarms: Alarm[];
}

export interface AlarmSummary {
  groups: AlarmGroup[];
  shelvedGroups: AlarmGroup[];
  count: number;
  shelvedCount: number;
  unacknowledgedCount: number;
  /** The unacknowledged alarm that was annunciated last. */
  newest?: Alarm;
}

export function needsAcknowledgement({ state }: Alarm): boolean {
  return state === "unacknowledged" || state === "returned";
}

/** An alarm that has ended is listed only until it is seen, so it keeps the rank of its priority. */
function compareUrgency(left: Alarm, right: Alarm): number {
  return (
    PRIORITY_RANKS[left.priority] - PRIORITY_RANKS[right.priority] ||
    Number(left.ended_at !== null) - Number(right.ended_at !== null) ||
    Number(needsAcknowledgement(right)) - Number(needsAcknowledgement(left)) ||
    right.annunciated_revision - left.annunciated_revision ||
    left.id - right.id
  );
}

function groupAlarms(sorted: Alarm[]): AlarmGroup[] {
  const groups = new Map<string, AlarmGroup>();
  for (const alarm of sorted) {
    if (!groups.has(alarm.group)) groups.set(alarm.group, { id: alarm.group, alarms: [] });
    groups.get(alarm.group)!.alarms.push(alarm);
  }
  return [...groups.values()];
}

function summarizeAlarms(alarms: Alarm[]): AlarmSummary {
  alarms.sort(compareUrgency);
  const [listed, shelved] = [false, true].map((is) => alarms.filter(({ state }) => (state === "shelved") === is));
  const unacknowledged = listed.filter(needsAcknowledgement);
  let newest: Alarm | undefined;
  for (const alarm of unacknowledged) {
    if (!newest || alarm.annunciated_revision > newest.annunciated_revision) newest = alarm;
  }
  return {
    groups: groupAlarms(listed),
    shelvedGroups: groupAlarms(shelved),
    count: listed.length,
    shelvedCount: shelved.length,
    unacknowledgedCount: unacknowledged.length,
    newest,
  };
}

/** The server has skipped an alarm that changed after the operator saw it. */
export class AlarmChangedError extends Error {}

export class AlarmFeed {
  /** Undefined until the first list has arrived; replaced whenever an alarm changes. */
  summary?: AlarmSummary;
  /** The as-of time of the newest version that the server has evaluated. */
  asOfMs?: number;
  error?: string;
  /** By their start, oldest first. */
  readonly gaps = new Map<string, EvaluationGap>();
  private readonly alarms = new Map<number, Alarm>();
  private revision?: number;
  private claim?: CurrencyClaim;
  private isClosed = false;

  constructor(
    private readonly api: Api,
    private readonly onChange: () => void,
  ) {}

  /** Whether alarms may be missing. Like a version's staleness, this needs no message from the server. */
  get isStale(): boolean {
    return !this.claim || this.claim.getRemainingS() < 0;
  }

  async follow(): Promise<void> {
    while (!this.isClosed) {
      await this.refresh();
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
  }

  close(): void {
    this.isClosed = true;
  }

  acknowledge(alarms: Alarm[]): Promise<void> {
    return this.sendCommands(
      "acknowledge",
      alarms.filter(needsAcknowledgement),
      {},
      (alarm) => !needsAcknowledgement(alarm),
    );
  }

  /** A `durationS` of 0 takes the alarms off the shelf. */
  shelve(alarms: Alarm[], reason: string, durationS: number): Promise<void> {
    return this.sendCommands("shelve", alarms, { reason, duration_s: durationS }, (alarm) =>
      durationS ? alarm.shelf_reason === reason : alarm.state !== "shelved",
    );
  }

  /** Returns the open occurrences of the conditions of `alarms`, as they are now. */
  findCurrent(alarms: Alarm[]): Alarm[] {
    const keys = new Set(alarms.map(({ key }) => key));
    return [...this.alarms.values()].filter(({ key }) => keys.has(key));
  }

  /** The server skips an alarm that has changed. So does a repeated request, so `isDone` tells those apart. */
  private async sendCommands(
    verb: string,
    alarms: Alarm[],
    fields: object,
    isDone: (alarm: Alarm) => boolean,
  ): Promise<void> {
    const changedIds = new Set<number>();
    for (let start = 0; start < alarms.length; start += MAX_COMMAND_ALARM_COUNT) {
      const chunk = alarms.slice(start, start + MAX_COMMAND_ALARM_COUNT);
      const revision = Math.max(...chunk.map((alarm) => alarm.revision));
      const body = { ...fields, ids: chunk.map(({ id }) => id), revision };
      for (const { id } of await this.api.sendJson<Alarm[]>("POST", `/v1/alarms/${verb}`, body)) changedIds.add(id);
    }
    await this.refresh();
    const skipped = this.findCurrent(alarms.filter(({ id }) => !changedIds.has(id))).filter((alarm) => !isDone(alarm));
    if (skipped.length) {
      const others = skipped.length > 1 ? ` and ${skipped.length - 1} more` : "";
      throw new AlarmChangedError(`${skipped[0].name}${others} changed meanwhile. Check the list, and try again.`);
    }
  }

  private async refresh(): Promise<void> {
    const [after, requestedAtS] = [this.revision, readMonotonicClockS()];
    try {
      const list = await this.api.getJson<AlarmList>("/v1/alarms", { after });
      // Another request has been answered meanwhile, and the next poll continues from it.
      if (after !== this.revision) return;
      if (list.is_complete) for (const items of [this.alarms, this.gaps]) items.clear();
      for (const gap of list.gaps ?? []) this.gaps.set(gap.start, gap);
      for (const alarm of list.alarms) {
        if (alarm.state === "closed") this.alarms.delete(alarm.id);
        else this.alarms.set(alarm.id, alarm);
      }
      if (list.is_complete || list.alarms.length) this.summary = summarizeAlarms([...this.alarms.values()]);
      this.revision = list.revision;
      this.asOfMs = list.as_of ? Date.parse(list.as_of) : undefined;
      this.claim = list.age_s === null ? undefined : new CurrencyClaim(requestedAtS, list.age_s);
      this.error = undefined;
    } catch (error) {
      this.error = (error as Error).message;
    }
    this.onChange();
  }
}
