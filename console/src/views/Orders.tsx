/** Editing a switching order, and the verdict on each of its steps. */

import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { findEndBay, isInterrupter, listOperatedIsolators } from "../data/bays";
import type { ElementRef, GridModel } from "../data/model";
import { MAX_STEP_COUNT, type OrderStep, STEP_TITLES, type StepCheck } from "../data/orders";
import { searchElements } from "../data/search";
import { addElementNames } from "../data/serverTexts";
import { formatNumber } from "../format";
import type { Store } from "../store";
import { Note, Section, type ViewProps } from "./common";
import { ShareLink } from "./History";
import { List } from "./lists";
import { useLoaded } from "./loading";
import { OrderVerdict, useCheckValidity } from "./OrderVerdict";
import { ViolationRow } from "./WhatIfResult";

const VERDICT_TAGS = { pass: "tag simulated", warning: "tag warning", fail: "tag alarm" };
const VALUE_TITLES: Partial<Record<OrderStep["type"], string>> = {
  set_tap: "position",
  set_shunt: "step",
  set_generator: "MW",
};
const TYPE_TITLES = { ...STEP_TITLES, open_breaker: "Open switch", close_breaker: "Close switch" };

/** A step keeps its key when it moves, so that the keyboard's focus moves with it. */
const stepKeys = new WeakMap<OrderStep, number>();
let stepKeyCount = 0;

function getStepKey(step: OrderStep): number {
  if (!stepKeys.has(step)) stepKeys.set(step, stepKeyCount++);
  return stepKeys.get(step)!;
}

function getTargetKind(type: OrderStep["type"]): "breaker" | "branch" | undefined {
  if (type.endsWith("_breaker")) return "breaker";
  return type.endsWith("_branch") || type === "set_tap" ? "branch" : undefined;
}

function findStepElement(model: GridModel, { type, id }: Pick<OrderStep, "type" | "id">): ElementRef | undefined {
  const kind = getTargetKind(type);
  return kind && model.findElement(kind, id);
}

/** Returns the IDs that `text` may mean. A text that names nothing here is left for the server to resolve. */
function listTypedIds(model: GridModel, type: OrderStep["type"], text: string): string[] {
  if (findStepElement(model, { type, id: text })) return [text];
  const { elements, exactCount } = searchElements(model, text);
  const matches = elements.slice(0, exactCount).filter(({ kind }) => kind === getTargetKind(type));
  return matches.length ? matches.map((element) => model.getId(element)) : [text];
}

/** Returns the breakers that switch `branch` in their sequence, or none unless one of its ends is in a bay. */
function listBayBreakers({ model, picture, ageS }: Store, branch: number, isOpening: boolean): number[] {
  const ends = [2 * branch, 2 * branch + 1];
  const bays = ends.flatMap((end) => findEndBay(model, end) ?? []);
  if (!bays.length) return [];
  const isolators = [...new Set(bays.flatMap((bay) => listOperatedIsolators(model, picture!.state, bay, ageS)))];
  const interrupters = [...isolators.filter((row) => isInterrupter(model, row)), branch];
  const disconnectors = isolators.filter((row) => !isInterrupter(model, row));
  const rows = isOpening ? [...interrupters, ...disconnectors] : [...disconnectors, ...interrupters];
  return rows.flatMap((row) => model.listBranchBreakers(row));
}

function describeStep(model: GridModel, step: OrderStep): string {
  const element = findStepElement(model, step);
  const unit =
    !getTargetKind(step.type) && model.describeUnit(step.type === "set_shunt" ? "shunt" : "generator", step.id);
  const name = `${STEP_TITLES[step.type]} ${element ? model.getName(element) : unit || step.id}`;
  if (step.value === null) return name;
  return step.type === "set_generator"
    ? `${name} to ${step.value} MW`
    : `${name} to ${VALUE_TITLES[step.type]} ${step.value}`;
}

/** A branch that ends in bays has no position of its own, so it becomes one step for each of their breakers. */
function addStep(store: Store, type: OrderStep["type"], id: OrderStep["id"], value: number | null = null): void {
  const { model } = store;
  const step = { type, id, value, allows_loss: false };
  const branch = type.endsWith("_branch") ? findStepElement(model, step) : undefined;
  const baySteps = (branch ? listBayBreakers(store, branch.index, type === "open_branch") : []).map(
    (index): OrderStep => ({
      ...step,
      type: type === "open_branch" ? "open_breaker" : "close_breaker",
      id: model.getId({ kind: "breaker", index }),
    }),
  );
  const isAdded = store.orders.addSteps(baySteps.length ? baySteps : [step], model.document.model_hash);
  const error = `The step was not added: an order has at most ${MAX_STEP_COUNT} steps.`;
  store.update(isAdded ? { tab: "orders" } : { error });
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
  const [problem, setProblem] = useState<string>();
  const valueTitle = VALUE_TITLES[type];
  return (
    <form
      class="form"
      onSubmit={(event) => {
        event.preventDefault();
        const form = new FormData(event.currentTarget);
        const ids = listTypedIds(store.model, type, String(form.get("id")).trim());
        setProblem(ids.length > 1 ? `Several elements have this name. Enter one ID: ${ids.join(", ")}.` : undefined);
        if (ids.length > 1) return;
        addStep(store, type, ids[0], valueTitle ? Number(form.get("value")) : null);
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
        <input
          name="id"
          aria-label="ID"
          placeholder="Name or ID"
          size={10}
          maxLength={256}
          required
          autocomplete="off"
        />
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
      {problem && <Note isError>{problem}</Note>}
    </form>
  );
}

function CheckDetails({ store, check, model }: { store: Store; check: StepCheck; model: GridModel }) {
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
        <p class={verdict === "fail" ? "callout alarm" : "callout warning"}>{addElementNames(model, message)}</p>
      ))}
      <List items={model === store.model ? check.violations : []} limit={3}>
        {(violation) => <ViolationRow store={store} violation={violation} />}
      </List>
    </>
  );
}

function StepItem(props: { store: Store; model: GridModel; index: number; isCurrent: boolean }) {
  const { store, model, index, isCurrent } = props;
  const { orders } = store;
  const { steps } = orders.order;
  const [step, check] = [steps[index], orders.job?.result?.steps[index]];
  const others = steps.filter((_, other) => other !== index);
  const insertStep = (target: number, item = step) => {
    stepKeys.set(item, getStepKey(step));
    orders.editOrder({ steps: [...others.slice(0, target), item, ...others.slice(target)] });
  };
  const item = useRef<HTMLDivElement>(null);
  const isFirstFailure = orders.job?.result?.first_failed_step === index + 1;
  useLayoutEffect(() => void (isFirstFailure && item.current!.scrollIntoView({ block: "center" })), [isFirstFailure]);
  const renderButton = (title: string, isDisabled: boolean, onClick: () => void) => (
    <button type="button" class="small" disabled={isDisabled} onClick={onClick}>
      {title}
    </button>
  );
  return (
    <div class="stack" role="listitem" ref={item}>
      <div class="item">
        <strong>{`${index + 1}. ${describeStep(model, step)}`}</strong>
        {check?.verdict === "pass" && !isCurrent ? (
          <span class="tag">passed then</span>
        ) : (
          check && <span class={VERDICT_TAGS[check.verdict]}>{check.verdict}</span>
        )}
      </div>
      {check && <CheckDetails store={store} check={check} model={model} />}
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

export function OrderPanel({ store, picture }: ViewProps) {
  const { orders, canOperate } = store;
  const { order, job, isWaiting, error } = orders;
  const hash = orders.modelHash ?? store.model.document.model_hash;
  const isOtherModel = hash !== store.model.document.model_hash;
  const ownModel = useLoaded(hash, () => store.models.load(hash)).value;
  // A breaker keeps its ID in another model, and a number may come to mean another element.
  const isAmbiguous = isOtherModel && order.steps.some(({ type }) => !type.endsWith("_breaker"));
  const model = isOtherModel ? (ownModel ?? (isAmbiguous ? undefined : store.model)) : store.model;
  const validity = useCheckValidity(store);
  const isSimulation = picture.mode.kind === "simulation";
  return (
    <>
      <Section title="Switching order" isEditor>
        <input
          aria-label="Title"
          placeholder="Title"
          maxLength={200}
          readOnly={!canOperate}
          value={order.title}
          onInput={(event) => orders.editOrder({ title: event.currentTarget.value })}
        />
        {error && (
          <div class="pinned">
            <Note isError>
              {orders.jobId ? `The link's order could not be loaded. ${error} ` : `The order was not checked. ${error}`}
              {orders.jobId && (
                <button type="button" class="link" onClick={() => orders.loadOrder(orders.jobId!)}>
                  Try again
                </button>
              )}
            </Note>
          </div>
        )}
        {job && !isWaiting && <OrderVerdict store={store} job={job} model={model} validity={validity} />}
        <div class="stack" role="list">
          {model &&
            order.steps.map((step, index) => (
              <StepItem key={getStepKey(step)} store={store} model={model} index={index} isCurrent={!validity.doubt} />
            ))}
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
                {isSimulation ? "Check without the what-if" : "Check on the displayed version"}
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
