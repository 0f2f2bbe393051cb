/** The verdict on a switching order, and whether it still holds. */

import type { GridModel } from "../data/model";
import { getOrderPath, type OrderJob } from "../data/orders";
import { addElementNames, hasChangeWarning } from "../data/serverTexts";
import { formatDuration } from "../format";
import type { Store } from "../store";
import { Note } from "./common";
import { type Loaded, LoadError, useJobWarnings } from "./loading";

const DOUBTS = {
  changed: { appearance: "alarm", text: "That may no longer hold. Check it again on the live grid." },
  unconfirmed: { appearance: "warning", text: "It is not known whether the grid has changed since." },
  simulated: { appearance: "warning", text: "The check does not include the displayed what-if." },
  loading: { appearance: "", text: "Looking for changes since then…" },
};

export interface CheckValidity {
  loaded: Loaded<string[]>;
  warnings: string[];
  /** Undefined only while the server keeps confirming that nothing has changed since the check's version. */
  doubt?: keyof typeof DOUBTS;
}

export function useCheckValidity(store: Store): CheckValidity {
  const { job } = store.orders;
  const loaded = useJobWarnings(store, job?.result ? getOrderPath(job.id) : undefined);
  const warnings = loaded.value ?? job?.warnings ?? [];
  const hasCurrentVersion = store.live !== undefined && store.live.claim.getRemainingS() > 0;
  const conditions = {
    changed: hasChangeWarning(warnings),
    unconfirmed: loaded.error || loaded.isOutdated || !hasCurrentVersion,
    simulated: store.picture?.mode.kind === "simulation",
    loading: !loaded.value,
  };
  const doubt = (Object.keys(conditions) as (keyof typeof DOUBTS)[]).find((name) => conditions[name]);
  return { loaded, warnings, doubt };
}

function describeVerdict(result: NonNullable<OrderJob["result"]>, isCurrent: boolean): string {
  return {
    pass: isCurrent ? "Every step passes." : "Every step passed on that version.",
    warning: isCurrent
      ? "No step fails, but some have warnings."
      : "No step failed on that version; some had warnings.",
    fail: `The order fails at step ${result.first_failed_step}.`,
    cannot_answer: `Cannot answer: ${result.cannot_answer}`,
  }[result.verdict];
}

/** It stays at the top of the panel while the steps scroll. `model` is that of the check's version. */
export function OrderVerdict(props: { store: Store; job: OrderJob; model?: GridModel; validity: CheckValidity }) {
  const { store, job, model, validity } = props;
  const { result } = job;
  if (!result) {
    return (
      <div class="pinned">
        <Note isError>{`The order was not checked: ${job.error ?? `its job is ${job.status}`}.`}</Note>
      </div>
    );
  }
  const doubt = validity.doubt && DOUBTS[validity.doubt];
  const age = formatDuration(Math.max(0, (store.nowMs - Date.parse(job.as_of)) / 1000 || 0));
  const ownAppearance = { pass: "", warning: "warning", fail: "alarm", cannot_answer: "alarm" }[result.verdict];
  const appearance = ownAppearance === "alarm" ? ownAppearance : doubt?.appearance || ownAppearance;
  return (
    <div class="pinned stack">
      <p class={`callout ${appearance}`} role="status">
        <span class="tag simulated">{`simulated on version ${job.version}, ${age} old`}</span>{" "}
        {`${describeVerdict(result, !doubt)} ${doubt?.text ?? ""}`}
      </p>
      <LoadError loaded={validity.loaded} subject="The list of changes" />
      {[...validity.warnings.toReversed(), ...result.warnings].map((warning) => (
        <p class="callout warning">{model ? addElementNames(model, warning) : warning}</p>
      ))}
    </div>
  );
}
