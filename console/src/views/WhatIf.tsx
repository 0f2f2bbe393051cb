/** Composing a what-if from selected elements. */

import { useLayoutEffect, useRef } from "preact/hooks";
import { cancelJob, runWhatIf } from "../actions/whatIf";
import type { ElementRef } from "../data/model";
import { type Action, hasSameTarget, type Job } from "../data/simulation";
import { Position } from "../data/state";
import { Note, Section, type ViewProps } from "./common";
import { OrderButtons } from "./Orders";
import { describeAction, WhatIfResult } from "./WhatIfResult";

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
    const others = store.whatIfActions.filter((other) => !hasSameTarget(other, action));
    store.update({ whatIfActions: [...others, action], tab: "whatif" });
  };
  return (
    <>
      {listActions(view, element).map(([title, action]) => (
        <button type="button" key={title} onClick={() => addAction(action)}>
          {title}
        </button>
      ))}
      <OrderButtons store={store} element={element} />
    </>
  );
}

function ActionSection({ store, picture: { header, mode: pictureMode } }: ViewProps) {
  const { whatIfActions: actions, whatIfMode: mode, pendingJob, model } = store;
  // A revised past is not a published version, so a what-if cannot run on it.
  const isRevised = !store.isPublished;
  const displayed = pictureMode.kind === "simulation" ? pictureMode.simulation.actions : [];
  const omitted = displayed.filter((action) => !actions.some((other) => hasSameTarget(other, action)));
  const anchor = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => void anchor.current!.parentElement!.scrollIntoView({ block: "nearest" }), [actions]);
  return (
    <Section title="New what-if" isEditor>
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
      {actions.length > 0 && omitted.length > 0 && (
        <p class="callout warning" role="status">
          {`The new what-if lacks actions of the displayed one: ${omitted.map((action) => describeAction(model, action)).join("; ")}. `}
          <button type="button" class="link" onClick={() => store.update({ whatIfActions: [...omitted, ...actions] })}>
            Add them
          </button>
        </p>
      )}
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

export function WhatIfPanel(view: ViewProps) {
  const { store, picture } = view;
  const simulation = picture.mode.kind === "simulation" ? picture.mode.simulation : undefined;
  const { whatIfActions, whatIfMode } = store;
  const encodeActions = (actions: Action[]) => `${actions.map(({ type, id }) => `${type} ${id}`).sort()}`;
  const isOtherResult =
    simulation &&
    whatIfActions.length > 0 &&
    (encodeActions(simulation.actions) !== encodeActions(whatIfActions) || simulation.job.mode !== whatIfMode);
  return (
    <>
      <ActionSection {...view} />
      {isOtherResult && (
        <p class="callout warning">The result below and the map are those of another what-if, not of the one above.</p>
      )}
      {simulation && <WhatIfResult store={store} simulation={simulation} />}
    </>
  );
}
