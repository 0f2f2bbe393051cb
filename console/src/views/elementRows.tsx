/** List rows that show an element with its present values. */

import { findEndBay, getBayPosition } from "../data/bays";
import { type ElementRef, SwitchKind } from "../data/model";
import { BranchColumn, BusColumn, getAnalog, LABEL_NAMES } from "../data/state";
import { AnalogValue, BreakerSymbol, describePosition, Row, type ViewProps } from "./common";

export type DetailProps = ViewProps & { index: number };

export function BusRow({ store, picture: { state }, index }: DetailProps) {
  const voltage = getAnalog(state.buses, index, BusColumn.voltage);
  const supply = state.isDeEnergized(index) ? ", de-energized" : state.isReportedDead(index) ? ", reported dead" : "";
  const detail = `bus ${store.model.document.buses.id[index]}${supply}`;
  return (
    <Row store={store} element={{ kind: "bus", index }} detail={detail}>
      <AnalogValue analog={voltage} unit="pu" />
      <small>{LABEL_NAMES[voltage.label]}</small>
    </Row>
  );
}

/** Returns the breaker whose position is that of `end`. A switch is one device, whichever end has its status. */
function findEndBreaker({ store: { model } }: ViewProps, end: number): ElementRef | undefined {
  const index = model.geometry.endBreaker[end];
  const element =
    index < 0 ? model.resolveSwitch({ kind: "branch", index: end >> 1 }) : ({ kind: "breaker", index } as const);
  return element.kind === "breaker" ? element : undefined;
}

function describeEnd(view: ViewProps, end: number): string {
  const { model, ageS } = view.store;
  const { state, openedEnds } = view.picture;
  const element = findEndBreaker(view, end);
  if (element) {
    const { position, label } = state.getBreaker(element.index, ageS);
    return `${model.getKindName(element).toLowerCase()} ${describePosition(position)}${label ? `, ${LABEL_NAMES[label]}` : ""}`;
  }
  if (openedEnds.has(end)) return "OPEN at the terminal, simulated";
  if (!model.geometry.isEndClosedInModel[end]) return "no breaker, open in the model";
  if (findEndBay(model, end)) return `bay ${describePosition(getBayPosition(model, state, end, ageS))}`;
  return "no breaker, closed in the model";
}

/** One end of a branch: its position, and its active flow. */
export function EndRow({ index: end, title, ...view }: DetailProps & { title?: string }) {
  const { store, picture } = view;
  const element = findEndBreaker(view, end);
  const flow = getAnalog(picture.state.branches, end >> 1, end & 1 ? BranchColumn.pTo : BranchColumn.pFrom);
  return (
    <Row
      store={store}
      element={element ?? { kind: "branch", index: end >> 1 }}
      title={title}
      detail={describeEnd(view, end)}
      icon={
        <svg width="22" height="22" viewBox="-14 -14 28 28" aria-hidden="true">
          {element && (
            <BreakerSymbol
              breaker={picture.state.getBreaker(element.index, store.ageS)}
              isDisconnector={store.model.getSwitchKind(end >> 1) === SwitchKind.disconnector}
            />
          )}
        </svg>
      }
    >
      <AnalogValue analog={flow} unit="MW" />
      <small>{LABEL_NAMES[flow.label]}</small>
    </Row>
  );
}

/** The switches that connect `end`, if it is in a bay. */
export function BaySwitchRows({ index: end, ...view }: DetailProps) {
  const bay = findEndBay(view.store.model, end);
  if (!bay) return null;
  return (
    <div class="stack bay-switches">
      {[...bay.isolators, ...bay.innerSwitches].map((branch) => (
        <EndRow {...view} index={2 * branch} />
      ))}
    </div>
  );
}
