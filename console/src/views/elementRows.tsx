/** List rows that show an element with its present values. */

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

/** One end of a branch: its breaker, if it has one, and its active flow. */
export function EndRow({ store, picture: { state }, index: end, title }: DetailProps & { title: string }) {
  const { endBreaker, isEndClosedInModel } = store.model.geometry;
  const breaker = endBreaker[end] < 0 ? undefined : state.getBreaker(endBreaker[end], store.ageS);
  const flow = getAnalog(state.branches, end >> 1, end & 1 ? BranchColumn.pTo : BranchColumn.pFrom);
  const detail = breaker
    ? `breaker ${describePosition(breaker.position)}${breaker.label ? `, ${LABEL_NAMES[breaker.label]}` : ""}`
    : `no breaker, ${isEndClosedInModel[end] ? "closed" : "open"} in the model`;
  return (
    <Row
      store={store}
      element={breaker ? { kind: "breaker", index: endBreaker[end] } : { kind: "branch", index: end >> 1 }}
      title={title}
      detail={detail}
      icon={
        <svg width="22" height="22" viewBox="-14 -14 28 28" aria-hidden="true">
          {breaker && <BreakerSymbol breaker={breaker} />}
        </svg>
      }
    >
      <AnalogValue analog={flow} unit="MW" />
      <small>{LABEL_NAMES[flow.label]}</small>
    </Row>
  );
}
