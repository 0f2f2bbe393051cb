/** Composing a what-if from selected elements, and stepping through its result. */

import { useLayoutEffect, useRef } from "preact/hooks";
import { cancelJob, runWhatIf, showStep } from "../actions/whatIf";
import type { ElementKind, ElementRef, GridModel } from "../data/model";
import { Position } from "../data/state";
import type { Action, Job, Result, Simulation } from "../data/simulation";
import { formatCode, formatCount, formatDuration, formatNumber } from "../format";
import type { Store } from "../store";
import { Marker, Note, Row, Section, type ViewProps } from "./common";
import { ShareLink } from "./History";
import { List } from "./lists";

const INITIAL_ROW_COUNT = 10;

function describeAction(model: GridModel, { type, id }: Action): string {
  const [verb, kind] = type.split("_");
  const element = kind === "generator" ? undefined : model.findElement(kind as ElementKind, id);
  return `${verb[0].toUpperCase()}${verb.slice(1)} ${kind} ${element ? model.getName(element) : id}`;
}

function listActions({ store, picture }: ViewProps, element: ElementRef): [title: string, action: Action][] {
  const { model } = store;
  const { kind, index } = element;
  if (kind === "substation") return [["What if it is lost?", { type: "lose_substation", id: index }]];
  if (kind === "branch") return [["What if it trips?", { type: "lose_branch", id: model.document.branches.id[index] }]];
  if (kind === "breaker") {
    const id = model.getId(element);
    const { position } = picture.state.getBreaker(index, store.ageS);
    const actions: [string, Action][] = [];
    if (position !== Position.open) actions.push(["What if it opens?", { type: "open_breaker", id }]);
    if (position !== Position.closed) actions.push(["What if it closes?", { type: "close_breaker", id }]);
    return actions;
  }
  return [
    ["What if the substation is lost?", { type: "lose_substation", id: model.getSubstation(element) }],
    ...model.busGenerators.get(index).map((generator): [string, Action] => {
      const id = model.document.generators.id[generator];
      return [`What if generator ${id} trips?`, { type: "lose_generator", id }];
    }),
  ];
}

export function WhatIfButtons({ element, ...view }: ViewProps & { element: ElementRef }) {
  const { store } = view;
  if (!store.canOperate) return null;
  const addAction = (action: Action) => {
    const others = store.whatIfActions.filter(
      ({ type, id }) => id !== action.id || type.split("_")[1] !== action.type.split("_")[1],
    );
    store.update({ whatIfActions: [...others, action], tab: "whatif" });
  };
  return (
    <>
      {listActions(view, element).map(([title, action]) => (
        <button type="button" key={title} onClick={() => addAction(action)}>
          {title}
        </button>
      ))}
    </>
  );
}

function ActionSection({ store, picture: { header, mode: pictureMode } }: ViewProps) {
  const { whatIfActions: actions, whatIfMode: mode, pendingJob, model } = store;
  // A revised past is not a published version, so a what-if cannot run on it.
  const isRevised = pictureMode.kind === "history" && pictureMode.shownVersion !== header.version;
  const anchor = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => void anchor.current!.parentElement!.scrollIntoView({ block: "nearest" }), [actions]);
  return (
    <Section title="New what-if">
      <div ref={anchor} hidden />
      {!store.canOperate && <Note>Running a what-if requires the operator role.</Note>}
      {store.canOperate && !actions.length && (
        <Note>Select a breaker, branch, bus or substation, then choose “What if…”. Actions can be combined.</Note>
      )}
      {actions.map((action) => (
        <div class="item" key={`${action.type} ${action.id}`}>
          {describeAction(model, action)}
          <button
            type="button"
            class="small"
            onClick={() => store.update({ whatIfActions: actions.filter((other) => other !== action) })}
          >
            Remove
          </button>
        </div>
      ))}
      {actions.length > 0 && !pendingJob && (
        <div class="actions">
          <button
            type="button"
            class="primary"
            disabled={isRevised}
            onClick={() => runWhatIf(store, header.version, mode, actions)}
          >
            Run on the displayed version
          </button>
          <select
            aria-label="Power flow"
            value={mode}
            onChange={(event) => store.update({ whatIfMode: event.currentTarget.value as Job["mode"] })}
          >
            <option value="ac">AC</option>
            <option value="dc">DC (faster)</option>
          </select>
          <button type="button" onClick={() => store.update({ whatIfActions: [] })}>
            Clear
          </button>
        </div>
      )}
      {actions.length > 0 && (
        <Note>
          {isRevised
            ? "Choose “As shown then” to run it on a published version."
            : "Nothing is switched: this is a simulation."}
        </Note>
      )}
      {pendingJob && (
        <div class="item" role="status">
          {pendingJob.status === "queued" ? "Queued" : `Running, ${pendingJob.step_count} steps so far`}
          <button type="button" disabled={!store.canOperate} onClick={() => cancelJob(store, pendingJob)}>
            Cancel
          </button>
        </div>
      )}
    </Section>
  );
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
    ...describe(
      result.assumed_breakers,
      ({ id, position, source }) => `${getName("breaker", id)}: ${position} (${formatCode(source)})`,
    ),
    ...describe(
      result.assumed_branch_ends,
      ({ branch_id, side, position }) => `${getName("branch", branch_id)}, ${side} end: ${position}`,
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
      result.assumed_settings,
      ({ kind, element_id, value, source }) =>
        `${formatCode(kind)} of ${element_id}: ${value ?? "as modelled"} (${formatCode(source)})`,
    ),
  ]
    .sort((left, right) => Number(left.isDistant) - Number(right.isDistant))
    .map(({ text, isDistant }) => (isDistant ? `${text}, away from the change` : text));
}

function SheddingSection({ store, simulation }: { store: Store; simulation: Simulation }) {
  const items = simulation.outages.flatMap(({ shedBuses }, step) => shedBuses.map((index) => ({ index, step })));
  if (!items.length) return null;
  return (
    <Section title="Buses that shed load" count={items.length}>
      <List items={items} limit={INITIAL_ROW_COUNT}>
        {({ index, step }) => <Row store={store} element={{ kind: "bus", index }} detail={`from step ${step + 1}`} />}
      </List>
    </Section>
  );
}

function OutcomeSection({ store, simulation: { job, result } }: { store: Store; simulation: Simulation }) {
  const range = result.outcome_range;
  const formatPower = (power: number) => `${formatNumber(power, "MW")} MW`;
  return (
    <Section title="Simulated outcome">
      <p>
        <span class="tag simulated">{`simulated, ${job.mode.toUpperCase()}`}</span>{" "}
        {job.actions.map((action) => describeAction(store.model, action)).join("; ")}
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
          <dd>{formatCount(result.lost_bus_count!)}</dd>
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
      {range && (
        <details class={range.max_lost_mw > range.min_lost_mw ? "callout warning" : "callout"}>
          <summary>{`With other values for the unknown inputs, ${formatPower(range.min_lost_mw)} to ${formatPower(range.max_lost_mw)} is lost.`}</summary>
          <ul>
            {range.variants.map(({ description, lost_mw }) => (
              <li>{`${description}: ${lost_mw === null ? "no solution" : formatPower(lost_mw)}`}</li>
            ))}
          </ul>
        </details>
      )}
      {result.warnings.map((warning) => (
        <p class="callout warning">{warning}</p>
      ))}
      <details>
        <summary>{`Assumptions about unknown inputs: ${formatCount(result.assumptions.length)}`}</summary>
        <ul>
          {result.assumptions.map((assumption) => (
            <li>{assumption}</li>
          ))}
          <List items={listAssumedInputs(store.model, result)} limit={INITIAL_ROW_COUNT}>
            {(text) => <li>{text}</li>}
          </List>
        </ul>
      </details>
    </Section>
  );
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
        const { branches, buses } = simulation.outages[index];
        const names = branches.map((branch) => store.model.getName({ kind: "branch", index: branch })).join(", ");
        const appearance = index + 1 === stepCount ? "selected" : index < stepCount ? "" : "pending";
        return (
          <button type="button" class={`row ${appearance}`} onClick={() => showStep(store, simulation, index + 1)}>
            <Marker name={branches.length ? "simulatedTrip" : "simulatedLoss"} size={16} />
            <span class="row-text">
              <span title={names}>{names || formatCode(step.cause)}</span>
              <span class="row-detail">{`${formatCode(step.cause)} at ${formatDuration(step.time_s)}`}</span>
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

function ViolationSection({ store, simulation: { result } }: { store: Store; simulation: Simulation }) {
  return (
    <Section title="New or worse violations at the end" count={result.violations.length}>
      <List items={result.violations} limit={INITIAL_ROW_COUNT}>
        {({ kind, element_id, value }) => {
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
        }}
      </List>
    </Section>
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

export function WhatIfPanel(view: ViewProps) {
  const { store, picture } = view;
  const simulation = picture.mode.kind === "simulation" ? picture.mode.simulation : undefined;
  return (
    <>
      <ActionSection {...view} />
      {simulation && (
        <>
          <OutcomeSection store={store} simulation={simulation} />
          {simulation.result.steps.length > 0 && <StepSection store={store} simulation={simulation} />}
          <SheddingSection store={store} simulation={simulation} />
          {simulation.result.violations.length > 0 && <ViolationSection store={store} simulation={simulation} />}
          {simulation.result.flow_changes.length > 0 && <FlowSection store={store} simulation={simulation} />}
          <ShareLink />
        </>
      )}
    </>
  );
}
