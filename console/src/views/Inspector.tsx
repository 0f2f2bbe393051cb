/** Everything that the displayed version says about the selected element, and what can be done with it. */

import { findEndBay, listSwitchedEnds } from "../data/bays";
import { type ElementRef, SwitchKind } from "../data/model";
import { fetchElementSensors, findRejectionReason } from "../data/sensors";
import {
  type Analog,
  type Breaker,
  BranchColumn,
  BusColumn,
  Evidence,
  Flag,
  getAnalog,
  Label,
  Position,
  POSITION_NAMES,
  REASON_NO_EVIDENCE,
} from "../data/state";
import {
  EVIDENCE_TEXTS,
  formatDateTime,
  formatDuration,
  formatNumber,
  REASON_TEXTS,
  REJECTION_TEXTS,
  type Unit,
} from "../format";
import type { Picture } from "../store";
import {
  AnalogValue,
  BreakerSymbol,
  describePosition,
  ignoreRepeatedClick,
  LabelBadge,
  Marker,
  Note,
  Section,
  type ViewProps,
} from "./common";
import { BaySwitchRows, BusRow, type DetailProps, EndRow } from "./elementRows";
import { GatewayDetails } from "./Gateway";
import { useLoaded } from "./loading";
import { CrewReportSection, SensorSection } from "./Overrides";
import { ProvenanceSection } from "./Provenance";
import { SettingSection } from "./Settings";
import { TrendSection } from "./Trend";
import { WhatIfButtons } from "./WhatIf";

/** A flow beyond this many sigma shows that a branch end is closed. */
const FLOW_SIGNIFICANCE = 4;

function ValueTable({ rows }: { rows: [name: string, analog: Analog, unit: Unit][] }) {
  const unknown = rows.find(([, analog]) => analog.label === Label.unknown);
  const hasCritical = rows.some(([, analog]) => analog.flags & Flag.critical);
  return (
    <>
      <table class="values">
        <tbody>
          {rows.map(([name, analog, unit]) => (
            <tr>
              <th>{analog.flags & Flag.critical ? `${name} †` : name}</th>
              <td>
                <AnalogValue analog={analog} unit={unit} />
              </td>
              <td>
                <LabelBadge label={analog.label} reason={analog.reason} />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {unknown && <Note>{`${unknown[0]} is unknown because ${REASON_TEXTS[unknown[1].reason]}.`}</Note>}
      {hasCritical && <Note>† Rests on one sensor or status that no other reading can check.</Note>}
    </>
  );
}

/** For a position or an energization that one fault could make wrong without any sign. */
function CriticalWarning({ label, flags, evidenceAgeS }: Pick<Breaker, "label" | "flags" | "evidenceAgeS">) {
  if (!(flags & Flag.critical) || (label !== Label.observed && label !== Label.inferred)) return null;
  const hasAge = Number.isFinite(evidenceAgeS) && !(flags & Flag.override);
  const age = hasAge ? ` Its evidence is ${formatDuration(evidenceAgeS)} old.` : "";
  return <p class="callout warning">{`† No other reading checks this.${age} Confirm it in the field.`}</p>;
}

function BusDetails({ index, ...view }: DetailProps) {
  const { model } = view.store;
  const { state } = view.picture;
  const getValue = (column: number) => getAnalog(state.buses, index, column);
  const energizedLabel = state.energized.label[index];
  const { mode, stepCount } = view.picture;
  const outages = mode.kind === "simulation" ? mode.simulation.outages.slice(0, stepCount) : [];
  const sheddingStep = 1 + outages.findIndex(({ shedBuses }) => shedBuses.includes(index));
  const [lower, upper] = [model.geometry.minVoltage[index], model.geometry.maxVoltage[index]];
  return (
    <>
      <Section title="State">
        <p class="verdict">
          {state.isDeEnergized(index) && <Marker name="deadBus" size={20} />}
          <strong class={energizedLabel ? undefined : "unknown"}>
            {!energizedLabel ? "MAY BE ENERGIZED" : state.isDeEnergized(index) ? "DE-ENERGIZED" : "ENERGIZED"}
          </strong>
          <LabelBadge label={energizedLabel} reason={state.energized.reason[index]} />
        </p>
        <CriticalWarning
          label={energizedLabel}
          flags={state.energized.flags[index]}
          evidenceAgeS={state.energized.evidenceAgeS[index] + view.store.ageS}
        />
        {state.isReportedDead(index) && (
          <p class="callout warning">Reported dead, but no measurement confirms it. Treat it as live.</p>
        )}
        {sheddingStep > 0 && <p class="callout warning">{`Load is shed here from step ${sheddingStep} on.`}</p>}
        <ValueTable
          rows={[
            ["Voltage", getValue(BusColumn.voltage), "pu"],
            ["Angle", getValue(BusColumn.angle), "°"],
            ["P injection", getValue(BusColumn.pInjection), "MW"],
            ["Q injection", getValue(BusColumn.qInjection), "Mvar"],
          ]}
        />
        {lower < upper && <Note>{`Limits: ${formatNumber(lower, "pu")} to ${formatNumber(upper, "pu")} pu.`}</Note>}
      </Section>
      <Section title="Branches">
        {model.busEnds.get(index).map((end) => (
          <EndRow {...view} index={end} title={model.getName({ kind: "branch", index: end >> 1 })} />
        ))}
      </Section>
    </>
  );
}

function BranchDetails({ index, ...view }: DetailProps) {
  const { model } = view.store;
  const getValue = (column: number) => getAnalog(view.picture.state.branches, index, column);
  const rating = model.document.branches.rating_mva[index];
  return (
    <>
      <Section title="Flows">
        <ValueTable
          rows={[
            ["Loading", getValue(BranchColumn.loading), "%"],
            ["P from", getValue(BranchColumn.pFrom), "MW"],
            ["Q from", getValue(BranchColumn.qFrom), "Mvar"],
            ["P to", getValue(BranchColumn.pTo), "MW"],
            ["Q to", getValue(BranchColumn.qTo), "Mvar"],
          ]}
        />
        {rating !== null && (
          <Note>{`Rating: ${formatNumber(rating, "MW")} MVA. Positive flows enter the branch.`}</Note>
        )}
      </Section>
      <Section title="Ends">
        {["From", "To"].map((name, side) => {
          const bus: ElementRef = { kind: "bus", index: model.geometry.endBus[2 * index + side] };
          return (
            <>
              <EndRow {...view} index={2 * index + side} title={`${name} ${model.getName(bus)}`} />
              <BaySwitchRows {...view} index={2 * index + side} />
            </>
          );
        })}
      </Section>
    </>
  );
}

/** The estimator contradicts a report on many kinds of evidence, of which these flows are only one. */
function describeConflict(reportedPosition: number, isFlowKnown: boolean, hasFlow: boolean): string {
  const report = `the reported position (${POSITION_NAMES[reportedPosition]})`;
  if (hasFlow && reportedPosition === Position.open) return `These flows CONTRADICT ${report}.`;
  const flows = !isFlowKnown ? "are unknown" : hasFlow ? "agree with it" : "are zero, which either position allows";
  return `Readings nearby CONTRADICT ${report}. The flows here ${flows}. Check the voltages and the other end below.`;
}

function getEndFlows({ state }: Picture, end: number): Analog[] {
  const columns = end & 1 ? [BranchColumn.pTo, BranchColumn.qTo] : [BranchColumn.pFrom, BranchColumn.qFrom];
  return columns.map((column) => getAnalog(state.branches, end >> 1, column));
}

/** Says whether the flows through a breaker support its position. `bayFlows` are those of a branch in series with it. */
function judgeFlows(breaker: Breaker, flows: Analog[], bayFlows: Analog[]): { text: string; isWarning: boolean } {
  const { position, flags, lastReportPosition } = breaker;
  const isFlowKnown = flows.some((flow) => flow.label !== Label.unknown);
  const hasFlow = flows.some((flow) => Math.abs(flow.value) > FLOW_SIGNIFICANCE * flow.sigma);
  if (flags & Flag.conflict)
    return { text: describeConflict(lastReportPosition, isFlowKnown, hasFlow), isWarning: true };
  if (!isFlowKnown) return { text: "The flows are unknown, so nothing checks the position.", isWarning: true };
  if (position !== Position.open && position !== Position.closed) {
    return { text: "The position is not confirmed. Do not infer it from these flows.", isWarning: true };
  }
  const isMeasured = [...flows, ...bayFlows].some((flow) => flow.label === Label.observed);
  if (position === Position.open) {
    if (hasFlow) return { text: "Power flows, which CONTRADICTS an open breaker.", isWarning: true };
    return isMeasured
      ? {
          text: "The measured flow is zero, which agrees with an open breaker but does not prove it.",
          isWarning: false,
        }
      : { text: "The zero flow follows from the position, and so does not confirm it.", isWarning: false };
  }
  if (!hasFlow) return { text: "No significant power flows, so the flows do not confirm it.", isWarning: false };
  return isMeasured
    ? { text: "Measured power flows, which agrees with a closed breaker.", isWarning: false }
    : { text: "The flow is inferred from other readings, and agrees with a closed breaker.", isWarning: false };
}

/** The evidence does not say why a status is unusable. The rejections of its sensors do. */
function UnusableTelemetry({ store: { api, model }, picture, index }: DetailProps) {
  const loaded = useLoaded(model.document.model_hash, () =>
    fetchElementSensors(api, model, { kind: "breaker", index }),
  );
  const reasons = (loaded.value ?? []).flatMap(({ kind, sensor_index }) => {
    const reason = kind === "breaker" ? findRejectionReason(picture.rejectionPairs, sensor_index) : undefined;
    return reason === undefined ? [] : [REJECTION_TEXTS[reason]];
  });
  return <>{[...new Set(reasons)].join("; ") || EVIDENCE_TEXTS[Evidence.unusable]}</>;
}

function BreakerDetails({ index, ...view }: DetailProps) {
  const { store, picture } = view;
  const { model } = store;
  const breaker = picture.state.getBreaker(index, store.ageS);
  const end = model.getBreakerEnd(index);
  const isSwitch = model.getSwitchKind(end >> 1) !== SwitchKind.none;
  const bayEnds = isSwitch ? listSwitchedEnds(model, end >> 1) : [];
  const seriesEnds = bayEnds.filter((other) => {
    const { isDedicated, isolators } = findEndBay(model, other)!;
    return isDedicated && isolators[0] === end >> 1;
  });
  const [p, q] = getEndFlows(picture, end);
  const verdict = judgeFlows(
    breaker,
    [p, q],
    seriesEnds.flatMap((other) => getEndFlows(picture, other)),
  );
  const isManual = model.document.breakers.is_manual?.[index];
  const isOverride = (breaker.flags & Flag.override) !== 0;
  const gateway: ElementRef = { kind: "gateway", index: model.document.breakers.gateway_index[index] };
  const isSimulated = breaker.label === Label.simulated;
  const hasAged = breaker.label === Label.unknown && picture.state.breakers.label[index] !== Label.unknown;
  const lacksEvidence = !hasAged && breaker.label === Label.unknown && breaker.reason === REASON_NO_EVIDENCE;
  const isOverdue = lacksEvidence && breaker.evidence === Evidence.fresh;
  const isDisputed = lacksEvidence && breaker.evidence === Evidence.conflict;
  return (
    <>
      <Section title="Position">
        <p class="verdict">
          <svg width="34" height="34" viewBox="-14 -14 28 28" aria-hidden="true">
            <BreakerSymbol
              breaker={breaker}
              isDisconnector={model.getSwitchKind(end >> 1) === SwitchKind.disconnector}
            />
          </svg>
          <strong class={breaker.label ? undefined : "unknown"}>{describePosition(breaker.position)}</strong>
          <LabelBadge label={breaker.label} />
          {isOverride && <span class="tag manual">Crew report</span>}
        </p>
        <CriticalWarning {...breaker} />
        <dl hidden={isSimulated}>
          <dt>Because</dt>
          <dd>
            {isOverdue
              ? "nothing has confirmed its last report in time"
              : isDisputed
                ? "its reports disagree"
                : REASON_TEXTS[breaker.reason]}
          </dd>
          <dt>Evidence age</dt>
          <dd>{isOverride ? "see the crew report" : formatDuration(breaker.evidenceAgeS)}</dd>
          <dt>Source</dt>
          <dd>
            {!breaker.label
              ? "none"
              : isOverride
                ? "a crew"
                : breaker.label === Label.observed
                  ? "its sensor"
                  : "other sensors"}
          </dd>
          <dt>Sensor</dt>
          {isManual ? (
            <dd>none: only a crew can report this position</dd>
          ) : (
            <>
              <dd>
                {`${model.getId({ kind: "breaker", index })} on gateway `}
                <button type="button" class="link" onClick={() => store.reveal(gateway)}>
                  {model.getName(gateway)}
                </button>
              </dd>
              <dt>Telemetry</dt>
              <dd>
                {hasAged ? (
                  "expired"
                ) : isOverdue ? (
                  "overdue"
                ) : breaker.evidence === Evidence.unusable ? (
                  <UnusableTelemetry {...view} index={index} />
                ) : (
                  EVIDENCE_TEXTS[breaker.evidence]
                )}
              </dd>
            </>
          )}
          <dt>Last report</dt>
          <dd>
            {breaker.lastReportTimeMs
              ? `${POSITION_NAMES[breaker.lastReportPosition]} at ${formatDateTime(breaker.lastReportTimeMs)}`
              : "none"}
          </dd>
        </dl>
      </Section>
      <Section title="Flows through it">
        {!picture.stepCount && <p class={verdict.isWarning ? "callout warning" : "callout"}>{verdict.text}</p>}
        <ValueTable
          rows={[
            ["P", p, "MW"],
            ["Q", q, "Mvar"],
          ]}
        />
      </Section>
      <Section title="Either side">
        <BusRow {...view} index={model.geometry.endBus[end]} />
        {!isSwitch && <EndRow {...view} index={end ^ 1} title="Other end of the branch" />}
        {!isSwitch && <BaySwitchRows {...view} index={end ^ 1} />}
        <BusRow {...view} index={model.geometry.endBus[end ^ 1]} />
      </Section>
      {bayEnds.map((other) => (
        <Section title="In the bay of">
          <EndRow {...view} index={other} title={model.getName({ kind: "branch", index: other >> 1 })} />
          <EndRow {...view} index={other ^ 1} title="Other end of the branch" />
          <BaySwitchRows {...view} index={other ^ 1} />
        </Section>
      ))}
      <CrewReportSection {...view} breaker={index} />
    </>
  );
}

function AreaDetails({ store, picture, index }: DetailProps) {
  const { busStart } = store.model.geometry;
  const isLive = picture.mode.kind === "live";
  return (
    <Section title="State">
      <dl>
        <dt>Status</dt>
        <dd>
          {store.isAreaStale(index)
            ? "stale"
            : store.silentAreas.includes(index)
              ? "no telemetry"
              : isLive
                ? `current, ${formatDuration(store.ageS)} old`
                : "not live"}
        </dd>
        <dt>Buses</dt>
        <dd>{busStart[index + 1] - busStart[index]}</dd>
        <dt>Unknown</dt>
        <dd>{`${picture.summary.unknownBusCountByArea[index]} voltages`}</dd>
      </dl>
    </Section>
  );
}

function SubstationDetails({ index, ...view }: DetailProps) {
  const { model } = view.store;
  const isListed = (bus: number) => model.geometry.isBusbar[bus] || model.hasInjection(bus);
  return (
    <Section title="Buses">
      {model.substationBuses
        .get(index)
        .filter(isListed)
        .map((bus) => (
          <BusRow {...view} index={bus} />
        ))}
    </Section>
  );
}

const DETAIL_VIEWS = {
  bus: BusDetails,
  branch: BranchDetails,
  breaker: BreakerDetails,
  gateway: GatewayDetails,
  area: AreaDetails,
  substation: SubstationDetails,
};

export function Inspector({ element, ...view }: ViewProps & { element: ElementRef }) {
  const { store } = view;
  const { model } = store;
  const { kind, index } = element;
  const Details = DETAIL_VIEWS[kind];
  const [area, substation] = [model.getArea(element), model.getSubstation(element)];
  const hasValues = kind === "bus" || kind === "branch" || kind === "breaker";
  return (
    <aside class="inspector" aria-label="Selected element">
      <div class="inspector-head">
        <div>
          <small>
            {model.getKindName(element)}
            {hasValues && ` ${model.getId(element)}`}
            {kind !== "area" && ` in area ${area}`}
          </small>
          <h2>{model.getName(element)}</h2>
        </div>
        <button type="button" aria-label="Close" onClick={() => store.update({ selection: undefined })}>
          ✕
        </button>
      </div>
      {store.isAreaStale(area) && (
        <p class="callout alarm">
          {view.picture.mode.kind === "live"
            ? "⚠ These values are stale."
            : "⚠ This area had no estimate in this version."}
        </p>
      )}
      {view.picture.mode.kind !== "live" && (
        <p class="callout past">
          {view.picture.stepCount
            ? `Step ${view.picture.stepCount} of a simulation. A value with “was” is from before the actions.`
            : "These values are not live."}
        </p>
      )}
      {(hasValues || kind === "substation") && (
        <div class="actions" onClickCapture={ignoreRepeatedClick}>
          {store.diagramSubstation !== substation && (
            <button type="button" onClick={() => store.update({ diagramSubstation: substation })}>
              One-line diagram
            </button>
          )}
          <WhatIfButtons {...view} element={element} />
        </div>
      )}
      <Details {...view} index={index} />
      <SettingSection {...view} element={element} />
      {hasValues && <TrendSection {...view} element={element} />}
      {hasValues && <SensorSection {...view} element={element} />}
      {hasValues && !view.picture.stepCount && <ProvenanceSection {...view} element={element} />}
    </aside>
  );
}
