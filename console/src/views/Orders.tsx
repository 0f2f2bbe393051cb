/** Editing a switching order, and the verdict on each of its steps. */

import { useState } from "preact/hooks";
import type { ElementRef, GridModel } from "../data/model";
import { MAX_STEP_COUNT, type OrderJob, type OrderStep, STEP_TITLES, type StepCheck } from "../data/orders";
import { formatDuration, formatNumber } from "../format";
import type { Store } from "../store";
import { Note, Section, type ViewProps } from "./common";
import { ShareLink } from "./History";
import { List } from "./lists";
import { useLoaded } from "./loading";
import { ViolationRow } from "./WhatIfResult";

const VERDICT_TAGS = { pass: "tag simulated", warning: "tag warning", fail: "tag alarm" };
const VALUE_TITLES: Partial<Record<OrderStep["type"], string>> = {
  set_tap: "position",
  set_shunt: "step",
  set_generator: "MW",
};
const TYPE_TITLES = { ...STEP_TITLES, open_breaker: "Open switch", close_breaker: "Close switch" };

function findStepElement(model: GridModel, { type, id }: OrderStep): ElementRef | undefined {
  if (type.endsWith("_breaker")) return model.findElement("breaker", id);
  return type.endsWith("_branch") || type === "set_tap" ? model.findElement("branch", id) : undefined;
}

function describeStep(model: GridModel, step: OrderStep): string {
  const element = findStepElement(model, step);
  const name = `${STEP_TITLES[step.type]} ${element ? model.getName(element) : step.id}`;
  if (step.value === null) return name;
  return step.type === "set_generator"
    ? `${name} to ${step.value} MW`
    : `${name} to ${VALUE_TITLES[step.type]} ${step.value}`;
}

function addStep(store: Store, type: OrderStep["type"], id: OrderStep["id"], value: number | null = null): void {
  store.orders.addStep({ type, id, value, allows_loss: false }, store.model.document.model_hash);
  store.update({ tab: "orders" });
}

/** Both directions are offered, since an order may operate one switch twice. */
export function OrderButtons({ store, element }: { store: Store; element: ElementRef }) {
  const { kind } = element;
  if (!store.canOperate || (kind !== "breaker" && kind !== "branch")) return null;
  return (
    <>
      {(["open", "close"] as const).map((verb) => (
        <button type="button" key={verb} onClick={() => addStep(store, `${verb}_${kind}`, store.model.getId(element))}>
          {`Add to the order: ${verb}`}
        </button>
      ))}
    </>
  );
}

function StepForm({ store }: { store: Store }) {
  const [type, setType] = useState<OrderStep["type"]>("open_breaker");
  const valueTitle = VALUE_TITLES[type];
  return (
    <form
      class="form"
      onSubmit={(event) => {
        event.preventDefault();
        const form = new FormData(event.currentTarget);
        addStep(store, type, String(form.get("id")).trim(), valueTitle ? Number(form.get("value")) : null);
        event.currentTarget.querySelectorAll("input").forEach((input) => (input.value = ""));
      }}
    >
      <div class="actions">
        <select
          aria-label="Operation"
          value={type}
          onChange={(event) => setType(event.currentTarget.value as typeof type)}
        >
          {Object.entries(TYPE_TITLES).map(([value, title]) => (
            <option value={value}>{title}</option>
          ))}
        </select>
        <input name="id" aria-label="ID" placeholder="ID" size={10} maxLength={256} required autocomplete="off" />
        {valueTitle && (
          <input
            name="value"
            aria-label={valueTitle}
            placeholder={valueTitle}
            type="number"
            step="any"
            style={{ width: "7em" }}
            required
          />
        )}
        <button disabled={store.orders.order.steps.length >= MAX_STEP_COUNT}>Add step</button>
      </div>
    </form>
  );
}

function CheckDetails({ store, check, hasElements }: { store: Store; check: StepCheck; hasElements: boolean }) {
  const facts = [
    check.switched_mva !== null && `switches ${formatNumber(check.switched_mva, "MW")} MVA`,
    check.angle_deg !== null && `${check.angle_deg.toFixed(1)}° across it`,
    check.lost_load_mw > 0 && `${formatNumber(check.lost_load_mw, "MW")} MW of load lost`,
    check.lost_generation_mw > 0 && `${formatNumber(check.lost_generation_mw, "MW")} MW of generation lost`,
    check.restored_load_mw > 0 && `${formatNumber(check.restored_load_mw, "MW")} MW restored`,
  ].filter(Boolean);
  return (
    <>
      {facts.length > 0 && <Note>{facts.join(", ")}</Note>}
      {check.problems.map(({ verdict, message }) => (
        <p class={verdict === "fail" ? "callout alarm" : "callout warning"}>{message}</p>
      ))}
      <List items={hasElements ? check.violations : []} limit={3}>
        {(violation) => <ViolationRow store={store} violation={violation} />}
      </List>
    </>
  );
}

function StepItem({ store, model, index }: { store: Store; model: GridModel; index: number }) {
  const { orders } = store;
  const { steps } = orders.order;
  const [step, check] = [steps[index], orders.job?.result?.steps[index]];
  const others = steps.filter((_, other) => other !== index);
  const insertStep = (target: number, item = step) =>
    orders.editOrder({ steps: [...others.slice(0, target), item, ...others.slice(target)] });
  const renderButton = (title: string, isDisabled: boolean, onClick: () => void) => (
    <button type="button" class="small" disabled={isDisabled} onClick={onClick}>
      {title}
    </button>
  );
  return (
    <div class="stack" role="listitem">
      <div class="item">
        <strong>{`${index + 1}. ${describeStep(model, step)}`}</strong>
        {check && <span class={VERDICT_TAGS[check.verdict]}>{check.verdict}</span>}
      </div>
      {check && <CheckDetails store={store} check={check} hasElements={model === store.model} />}
      {store.canOperate ? (
        <div class="actions">
          {renderButton("Earlier", index === 0, () => insertStep(index - 1))}
          {renderButton("Later", index === others.length, () => insertStep(index + 1))}
          {renderButton("Remove", false, () => orders.editOrder({ steps: others }))}
          {step.type.startsWith("open_") && (
            <label>
              <input
                type="checkbox"
                checked={step.allows_loss}
                onChange={(event) => insertStep(index, { ...step, allows_loss: event.currentTarget.checked })}
              />
              {" Meant to interrupt supply"}
            </label>
          )}
        </div>
      ) : (
        step.allows_loss && <Note>Meant to interrupt supply.</Note>
      )}
    </div>
  );
}

function Verdict({ store, job }: { store: Store; job: OrderJob }) {
  const { result } = job;
  if (!result) return <Note isError>{`The order was not checked: ${job.error ?? `its job is ${job.status}`}.`}</Note>;
  const texts = {
    pass: "Every step passes.",
    warning: "No step fails, but some have warnings.",
    fail: `The order fails at step ${result.first_failed_step}.`,
    cannot_answer: `Cannot answer: ${result.cannot_answer}`,
  };
  const age = formatDuration(Math.max(0, (store.nowMs - Date.parse(job.as_of)) / 1000 || 0));
  const appearance = result.verdict === "pass" ? "" : result.verdict === "warning" ? "warning" : "alarm";
  return (
    <>
      <p class={`callout ${appearance}`} role="status">
        <span class="tag simulated">{`simulated on version ${job.version}, ${age} old`}</span> {texts[result.verdict]}
      </p>
      {[...result.warnings, ...job.warnings].map((warning) => (
        <p class="callout warning">{warning}</p>
      ))}
    </>
  );
}

export function OrderPanel({ store, picture }: ViewProps) {
  const { orders, canOperate } = store;
  const { order, job, isWaiting, error } = orders;
  const hash = orders.modelHash ?? store.model.document.model_hash;
  const isOtherModel = hash !== store.model.document.model_hash;
  const ownModel = useLoaded(hash, () => store.models.load(hash)).value;
  const model = isOtherModel ? ownModel : store.model;
  // A breaker keeps its ID in another model, and a number may come to mean another element.
  const isAmbiguous = isOtherModel && order.steps.some(({ type }) => !type.endsWith("_breaker"));
  return (
    <>
      <Section title="Switching order">
        <input
          aria-label="Title"
          placeholder="Title"
          maxLength={200}
          readOnly={!canOperate}
          value={order.title}
          onInput={(event) => orders.editOrder({ title: event.currentTarget.value })}
        />
        {error && <Note isError>{`The order was not checked. ${error}`}</Note>}
        {job && !isWaiting && <Verdict store={store} job={job} />}
        <div class="stack" role="list">
          {model && order.steps.map((_, index) => <StepItem store={store} model={model} index={index} />)}
        </div>
        {!canOperate && <Note>Checking an order requires the operator role.</Note>}
        {canOperate && !order.steps.length && (
          <Note>Select a switch or a branch and choose “Add to the order”, or enter a step.</Note>
        )}
        {canOperate && <StepForm store={store} />}
        {isAmbiguous && (
          <p class="callout warning">
            The displayed version has another model, in which these IDs may name other elements. Enter the steps again.
          </p>
        )}
        {isWaiting ? (
          <div class="item" role="status">
            {job?.status === "running" ? `Checked ${job.step_count} of ${order.steps.length} steps` : "Queued"}
            <button type="button" onClick={() => orders.dropJob()}>
              Stop waiting
            </button>
          </div>
        ) : (
          canOperate &&
          order.steps.length > 0 && (
            <div class="actions">
              <button
                type="button"
                class="primary"
                disabled={!store.isPublished || isAmbiguous}
                onClick={() => orders.checkOrder(picture.header.version)}
              >
                Check on the displayed version
              </button>
              <button type="button" onClick={() => orders.editOrder({ title: "", steps: [] })}>
                Clear
              </button>
            </div>
          )
        )}
        {order.steps.length > 0 && (
          <Note>
            {store.isPublished
              ? "Nothing is switched: this is a simulation."
              : "Choose “As shown then” to check it on a published version."}
          </Note>
        )}
      </Section>
      {job && <ShareLink />}
    </>
  );
}
