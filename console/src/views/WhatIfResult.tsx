/** A what-if's result: its outcome, its steps and what it had to assume. */

import type { ComponentChildren } from "preact";
import { runWhatIf, showStep } from "../actions/whatIf";
import type { ElementKind, GridModel } from "../data/model";
import { addElementNames } from "../data/serverTexts";
import {
  type Action,
  countLostBusbars,
  type LimitViolation,
  type Result,
  type Simulation,
  type Step,
} from "../data/simulation";
import { formatCode, formatCount, formatDuration, formatNumber } from "../format";
import type { Store } from "../store";
import { Marker, Note, Row, Section } from "./common";
import { ShareLink } from "./History";
import { List } from "./lists";

const INITIAL_ROW_COUNT = 10;
/** A narrower range is no warning. The rule is that of gridtwin.contingency.variants. */
const LOSS_TOLERANCE_MW = 1;
const LOSS_TOLERANCE_FRACTION = 0.05;

function formatPower(powerMw: number): string {
  return `${formatNumber(powerMw, "MW")} MW`;
}

export function describeAction(model: GridModel, { type, id }: Action): string {
  const [verb, kind] = type.split("_");
  if (kind === "generator") return `Lose generator ${model.describeUnit(kind, id)}`;
  const element = model.findElement(kind as ElementKind, id);
  return `${verb[0].toUpperCase()}${verb.slice(1)} ${kind} ${element ? model.getName(element) : id}`;
}

/** Describes each assumed input, those near the change first. */
function listAssumedInputs(model: GridModel, result: Result): string[] {
  const getName = (kind: ElementKind, id: string | number) => {
    const element = model.findElement(kind, id);
    return element ? model.getName(element) : `${kind} ${id}`;
  };
  const describe = <T extends object>(items: T[] | undefined, format: (item: T) => string) =>
    (items ?? []).map((item) => ({ text: format(item), isDistant: "is_relevant" in item && !item.is_relevant }));
  return [
    ...describe(result.assumed_breakers, ({ id, position, source }) => {
      const isSupplying = source === "de_energized_bus" && position === "closed";
      return `${getName("breaker", id)}: ${position} (${isSupplying ? "supplies an energized bus" : formatCode(source)})`;
    }),
    ...describe(
      result.assumed_branch_ends,
      ({ branch_id, side, position }) => `${getName("branch", branch_id)}, ${side} end: ${position}`,
    ),
    ...describe(
      result.assumed_buses,
      ({ bus_id, is_energized, reason }) =>
        `${getName("bus", bus_id)}: ${is_energized ? "energized" : "de-energized"} (${formatCode(reason)})`,
    ),
    ...describe(
      result.assumed_units,
      ({ generator_id, status, source }) => `Generator ${generator_id}: ${status} (${formatCode(source)})`,
    ),
    ...describe(
      result.assumed_outputs,
      ({ generator_id, p_mw }) => `Generator ${generator_id}: ${formatNumber(p_mw, "MW")} MW`,
    ),
    ...describe(
      result.assumed_injections,
      ({ bus_id, p_injection_mw }) => `${getName("bus", bus_id)}: injects ${formatNumber(p_injection_mw, "MW")} MW`,
    ),
    ...describe(
      result.assumed_settings?.filter(({ kind }) => kind !== "generator_status" || !result.assumed_units),
      ({ kind, element_id, value, source }) =>
        `${formatCode(kind)} of ${element_id}: ${value ?? "as modelled"} (${formatCode(source)})`,
    ),
  ]
    .sort((left, right) => Number(left.isDistant) - Number(right.isDistant))
    .map(({ text, isDistant }) => (isDistant ? `${text}, away from the change` : text));
}

function SheddingSection({ store, simulation }: { store: Store; simulation: Simulation }) {
  const items = simulation.outages.flatMap(({ shedBuses }, step) => shedBuses.map((index) => ({ index, step })));
  return (
    <ResultList title="Buses that shed load" items={items}>
      {({ index, step }) => <Row store={store} element={{ kind: "bus", index }} detail={`from step ${step + 1}`} />}
    </ResultList>
  );
}

export function ViolationRow({
  store,
  violation: { kind, element_id, value },
}: {
  store: Store;
  violation: LimitViolation;
}) {
  const isOverload = kind === "overload";
  return (
    <Row
      store={store}
      element={store.model.findElement(isOverload ? "branch" : "bus", element_id)}
      detail={formatCode(kind)}
    >
      {isOverload ? `${formatNumber(value, "%")} %` : `${formatNumber(value, "pu")} pu`}
      <small>simulated</small>
    </Row>
  );
}

function OutcomeRange({ store, range }: { store: Store; range: NonNullable<Result["outcome_range"]> }) {
  const { min_lost_mw, max_lost_mw, variants } = range;
  const isWide = max_lost_mw - min_lost_mw > Math.max(LOSS_TOLERANCE_MW, LOSS_TOLERANCE_FRACTION * max_lost_mw);
  const hasViolations = variants.some(({ violations }) => violations?.length);
  const loss = [...new Set([min_lost_mw, max_lost_mw].map(formatPower))].join(" to ");
  return (
    <details class={isWide || hasViolations ? "callout warning" : "callout"}>
      <summary>{`With other values for the uncertain inputs, ${loss} of load is lost${hasViolations ? ", and more limits are violated" : ""}.`}</summary>
      <ul>
        {variants.map(({ description, lost_mw, violations, is_stopped }) => (
          <li>
            {`${addElementNames(store.model, description)}: ${lost_mw === null ? "no solution" : `${is_stopped ? "at least " : ""}${formatPower(lost_mw)}`}`}
            <List items={violations ?? []} limit={3}>
              {(violation) => <ViolationRow store={store} violation={violation} />}
            </List>
          </li>
        ))}
      </ul>
    </details>
  );
}

function OutcomeSection({ store, simulation }: { store: Store; simulation: Simulation }) {
  const { job, actions, result, model } = simulation;
  const range = result.outcome_range;
  return (
    <Section title="Simulated outcome">
      <p>
        <span class="tag simulated">{`simulated, ${job.mode.toUpperCase()}`}</span>{" "}
        {actions.map((action) => describeAction(store.model, action)).join("; ")}
      </p>
      {result.cannot_answer ? (
        <p class="callout alarm">{`Cannot answer: ${result.cannot_answer}`}</p>
      ) : (
        <dl>
          <dt>Load lost</dt>
          <dd>
            <strong>{formatPower(result.lost_mw!)}</strong>
          </dd>
          <dt>Buses lost</dt>
          <dd>{formatCount(countLostBusbars(simulation))}</dd>
          {Boolean(result.lost_generation_mw) && (
            <>
              <dt>Generation lost</dt>
              <dd>
                <strong>{formatPower(result.lost_generation_mw!)}</strong>
              </dd>
            </>
          )}
          {Boolean(result.restored_mw) && (
            <>
              <dt>Load restored</dt>
              <dd>{`${formatPower(result.restored_mw!)}, assumed`}</dd>
            </>
          )}
          <dt>Islands</dt>
          <dd>{result.island_count}</dd>
        </dl>
      )}
      {range && range.variants.length > 0 && <OutcomeRange store={store} range={range} />}
      {result.warnings.map((warning) => (
        <p class="callout warning">{addElementNames(model, warning)}</p>
      ))}
      {result.is_range_incomplete && store.canOperate && (
        <button type="button" onClick={() => runWhatIf(store, job.version, job.mode, job.actions, true)}>
          Run all variants (slow)
        </button>
      )}
      <details>
        <summary>{`Assumptions about unknown inputs: ${formatCount(result.assumptions.length)}`}</summary>
        <ul>
          {result.assumptions.map((assumption) => (
            <li>{addElementNames(model, assumption)}</li>
          ))}
          <List items={listAssumedInputs(store.model, result)} limit={INITIAL_ROW_COUNT}>
            {(text) => <li>{text}</li>}
          </List>
        </ul>
      </details>
    </Section>
  );
}

/** The step's cause is the relay that fired, and load may be shed for another reason. */
function describeStep({ cause, time_s, shed_mw }: Step): string {
  const shedding = Object.entries(shed_mw).map(
    ([name, powerMw]) => `${formatCode(name)} sheds ${formatPower(powerMw)}`,
  );
  return [`${formatCode(cause)} at ${formatDuration(time_s)}`, ...shedding].join("; ");
}

function StepSection({ store, simulation }: { store: Store; simulation: Simulation }) {
  const { steps } = simulation.result;
  const stepCount = store.simulationStep;
  return (
    <Section title="Spread" count={steps.length}>
      <div class="item">
        <button
          type="button"
          aria-disabled={stepCount <= 0}
          onClick={() => showStep(store, simulation, Math.max(0, stepCount - 1))}
        >
          ◀ Back
        </button>
        <output aria-label="Step">{stepCount ? `Step ${stepCount} of ${steps.length}` : "Before the actions"}</output>
        <button
          type="button"
          aria-disabled={stepCount >= steps.length}
          onClick={() => showStep(store, simulation, stepCount + 1)}
        >
          Next ▶
        </button>
      </div>
      {steps.map((step, index) => {
        const { branches } = simulation.outages[index];
        const buses = simulation.outages[index].buses.filter((bus) => simulation.model.geometry.isBusbar[bus]);
        const closed = (step.closed_branch_ids ?? []).flatMap((id) => store.model.findElement("branch", id) ?? []);
        const names = [
          ...branches.map((branch) => store.model.getName({ kind: "branch", index: branch })),
          ...closed.map((branch) => `${store.model.getName(branch)} closes`),
        ].join(", ");
        const appearance = index + 1 === stepCount ? "selected" : index < stepCount ? "" : "pending";
        return (
          <button type="button" class={`row ${appearance}`} onClick={() => showStep(store, simulation, index + 1)}>
            <Marker name={branches.length ? "simulatedTrip" : "simulatedLoss"} size={16} />
            <span class="row-text">
              <span title={names}>{names || formatCode(step.cause)}</span>
              <span class="row-detail wrapped">{describeStep(step)}</span>
            </span>
            <span class="row-end">
              {step.lost_mw > 0 && `−${formatNumber(step.lost_mw, "MW")} MW`}
              {buses.length > 0 && (
                <small>{`${formatCount(buses.length)} ${buses.length > 1 ? "buses" : "bus"}`}</small>
              )}
            </span>
          </button>
        );
      })}
    </Section>
  );
}

/** A section that is left out if its list is empty, or absent from a result of an earlier release. */
function ResultList<T>(props: { title: string; items?: T[]; note?: string; children(item: T): ComponentChildren }) {
  const { title, items, note, children } = props;
  if (!items?.length) return null;
  return (
    <Section title={title} count={items.length}>
      <List items={items} limit={INITIAL_ROW_COUNT}>
        {children}
      </List>
      {note && <Note>{note}</Note>}
    </Section>
  );
}

function LostGeneratorSection({ store, simulation: { result } }: { store: Store; simulation: Simulation }) {
  return (
    <ResultList title="Generators lost at the end" items={result.lost_generators}>
      {({ generator_id, cause, base_p_mw, p_mw }) => (
        <Row
          store={store}
          element={store.model.findUnitBus("generator", generator_id)}
          title={`Generator ${store.model.describeUnit("generator", generator_id)}`}
          detail={`${cause.replace("_", "-")}, was ${formatPower(base_p_mw)}`}
        >
          {formatPower(p_mw)}
          <small>simulated</small>
        </Row>
      )}
    </ResultList>
  );
}

function PickupSection({ store, simulation, isAbove }: { store: Store; simulation: Simulation; isAbove: boolean }) {
  const items = simulation.result.near_pickups?.filter(({ pickup_percent }) => pickup_percent > 100 === isAbove);
  const [title, note] = isAbove
    ? [
        "Above their relay's pickup for a time",
        "Their relays pick up, and another trip comes first. With other relay delays they could trip.",
      ]
    : ["Near their relay's pickup", "These do not trip here, but could if a reactance in the model is wrong."];
  return (
    <ResultList title={title} items={items} note={note}>
      {({ branch_id, pickup_percent }) => (
        <Row store={store} element={store.model.findElement("branch", branch_id)} detail="highest flow, of the pickup">
          {`${formatNumber(pickup_percent, "%")} %`}
          <small>simulated</small>
        </Row>
      )}
    </ResultList>
  );
}

function FlowBoundSection({ store, simulation: { result } }: { store: Store; simulation: Simulation }) {
  const note = "These couplers form a ring, and the version does not show how it divides a changed flow.";
  return (
    <ResultList title="Undetermined flows at the end" items={result.flow_bounds} note={note}>
      {({ branch_id, min_p_from_mw, max_p_from_mw, max_loading_percent: percent }) => (
        <Row
          store={store}
          element={store.model.findElement("branch", branch_id)}
          detail={percent === null ? "" : `loading at most ${formatNumber(percent, "%")} %`}
        >
          {`${formatNumber(min_p_from_mw, "MW")} to ${formatPower(max_p_from_mw)}`}
          <small>simulated bounds</small>
        </Row>
      )}
    </ResultList>
  );
}

function FlowSection({ store, simulation: { result } }: { store: Store; simulation: Simulation }) {
  return (
    <Section title="Changed flows at the end" count={result.flow_change_count ?? undefined}>
      <List items={result.flow_changes} limit={INITIAL_ROW_COUNT}>
        {({ branch_id, base_p_from_mw, base_label, p_from_mw, loading_percent }) => (
          <Row
            key={branch_id}
            store={store}
            element={store.model.findElement("branch", branch_id)}
            detail={`was ${base_p_from_mw === null ? "" : `${formatNumber(base_p_from_mw, "MW")} MW, `}${base_label}`}
          >
            {`${formatNumber(p_from_mw, "MW")} MW${typeof loading_percent === "number" ? `, ${formatNumber(loading_percent, "%")} %` : ""}`}
            <small>simulated</small>
          </Row>
        )}
      </List>
      {result.flow_changes.length < (result.flow_change_count ?? 0) && (
        <Note>{`The result has the largest ${formatCount(result.flow_changes.length)}.`}</Note>
      )}
      <Note>The map, diagrams and values show these flows at the last step.</Note>
    </Section>
  );
}

export function WhatIfResult({ store, simulation }: { store: Store; simulation: Simulation }) {
  return (
    <>
      <OutcomeSection store={store} simulation={simulation} />
      {simulation.result.steps.length > 0 && <StepSection store={store} simulation={simulation} />}
      <SheddingSection store={store} simulation={simulation} />
      <LostGeneratorSection store={store} simulation={simulation} />
      <ResultList title="New or worse violations at the end" items={simulation.result.violations}>
        {(violation) => <ViolationRow store={store} violation={violation} />}
      </ResultList>
      <PickupSection store={store} simulation={simulation} isAbove />
      <PickupSection store={store} simulation={simulation} isAbove={false} />
      <FlowBoundSection store={store} simulation={simulation} />
      {simulation.result.flow_changes.length > 0 && <FlowSection store={store} simulation={simulation} />}
      <ShareLink />
    </>
  );
}
