/** What is wrong in the displayed version, and the state of each area. */

import { useState } from "preact/hooks";
import { computeProbability, type Violation } from "../data/analysis";
import { computeLoadingBound } from "../data/loadings";
import { BranchColumn, BusColumn, getAnalog, Label, LABEL_NAMES, POSITION_NAMES } from "../data/state";
import { formatCode, formatCount, formatNumber } from "../format";
import type { MarkerName } from "../map/symbols";
import { AnalogValue, describePosition, Marker, Note, Row, Section, type ViewProps } from "./common";
import { growLimit, HeldOrder, List, More, MoreRanked } from "./lists";
import { SettingConflictSection } from "./Settings";

const INITIAL_CONFLICT_COUNT = 8;
const INITIAL_AREA_COUNT = 3;

function getViolationKey({ kind, element }: Violation): string {
  return `${kind} ${element.index}`;
}

function ViolationRow({
  store,
  picture: { state },
  violation: { kind, element, limit },
}: ViewProps & { violation: Violation }) {
  const isOverload = kind === "overload";
  const bound = isOverload ? computeLoadingBound(state, store.model.geometry, element.index) : undefined;
  const analog = isOverload
    ? (bound ?? getAnalog(state.branches, element.index, BranchColumn.loading))
    : getAnalog(state.buses, element.index, BusColumn.voltage);
  const excess = (kind === "undervoltage" ? -1 : 1) * (analog.value - limit);
  const probability = computeProbability(excess / analog.sigma);
  const certainty =
    probability > 0.99 ? "over 99% likely" : `${bound ? "at least " : ""}${Math.round(100 * probability)}% likely`;
  const subject = isOverload
    ? "overload"
    : `${kind === "undervoltage" ? "below" : "above"} ${formatNumber(limit, "pu")}`;
  const marker = excess > 0 ? kind : isOverload ? "conflict" : kind === "undervoltage" ? "lowBus" : "highBus";
  return (
    <Row
      store={store}
      element={element}
      icon={<Marker name={marker} size={16} />}
      detail={analog.label === Label.simulated ? subject : `${subject}, ${certainty}`}
    >
      <AnalogValue analog={analog} unit={isOverload ? "%" : "pu"} isLowerBound={Boolean(bound)} />
      <small>{LABEL_NAMES[analog.label]}</small>
    </Row>
  );
}

interface BusGroupProps extends ViewProps {
  marker: MarkerName;
  isMember(bus: number): boolean;
}

function AreaBuses({ store, marker, isMember, area }: BusGroupProps & { area: number }) {
  const { busStart } = store.model.geometry;
  const buses = Array.from({ length: busStart[area + 1] - busStart[area] }, (_, row) => busStart[area] + row);
  return (
    <List items={buses.filter(isMember)} limit={1}>
      {(index) => (
        <Row
          key={index}
          store={store}
          element={{ kind: "bus", index }}
          icon={<Marker name={marker} size={16} />}
          detail={`area ${area}`}
        />
      )}
    </List>
  );
}

/** Lists the buses of some kind by area, starting with the areas that have the most. */
function BusGroupSection({ title, countByArea, ...props }: BusGroupProps & { title: string; countByArea: Int32Array }) {
  const [limit, setLimit] = useState(INITIAL_AREA_COUNT);
  const areas = [...countByArea.keys()].filter((area) => countByArea[area] > 0);
  if (!areas.length) return null;
  const shown = areas.sort((left, right) => countByArea[right] - countByArea[left]).slice(0, limit);
  return (
    <Section title={title} count={countByArea.reduce((sum, count) => sum + count)}>
      {shown.map((area) => (
        <AreaBuses key={area} {...props} area={area} />
      ))}
      <More count={areas.length} shownCount={limit} suffix=" areas" onClick={() => setLimit(growLimit(limit))} />
    </Section>
  );
}

function ViolationSection(view: ViewProps) {
  const { store, picture } = view;
  const { violations, summary, mode, stepCount } = picture;
  const uncheckedCount = summary.voltageLabelCounts[Label.unknown];
  const simulation = mode.kind === "simulation" && stepCount > 0 ? mode.simulation : undefined;
  if (simulation && store.isBetweenSteps) {
    return (
      <Section title="Limit violations">
        <p class="callout warning">
          {`Limits are violated: protection acts next on ${formatCode(simulation.result.steps[stepCount].cause)}. A result has flows and voltages only for its last step.`}
        </p>
        <List items={simulation.outages[stepCount].branches} limit={INITIAL_CONFLICT_COUNT}>
          {(index) => <Row key={index} store={store} element={{ kind: "branch", index }} detail="opens next" />}
        </List>
      </Section>
    );
  }
  return (
    <Section title="Limit violations" count={violations.count}>
      <HeldOrder items={violations.items} getKey={getViolationKey}>
        {(violation) => <ViolationRow key={getViolationKey(violation)} {...view} violation={violation} />}
      </HeldOrder>
      <MoreRanked store={store} ranking={violations} />
      {!violations.count && <Note>No known value is beyond its limit.</Note>}
      {simulation?.job.mode === "dc" && <Note>DC mode does not check voltages.</Note>}
      {uncheckedCount > 0 && <Note>{`Unknown voltages, which cannot be checked: ${formatCount(uncheckedCount)}`}</Note>}
    </Section>
  );
}

export function GridPanel(view: ViewProps) {
  const { store, picture } = view;
  const { summary, state } = picture;
  return (
    <>
      {!picture.stepCount && (
        <Section title="Coverage">
          <table class="numbers">
            <thead>
              <tr>
                <td />
                <th>observed</th>
                <th>inferred</th>
                <th>unknown</th>
              </tr>
            </thead>
            <tbody>
              {Object.entries({ Voltages: summary.voltageLabelCounts, Breakers: summary.breakerLabelCounts }).map(
                ([name, counts]) => (
                  <tr>
                    <th>{name}</th>
                    <td>{formatCount(counts[Label.observed])}</td>
                    <td>{formatCount(counts[Label.inferred])}</td>
                    <td class={counts[Label.unknown] ? "unknown" : undefined}>{formatCount(counts[Label.unknown])}</td>
                  </tr>
                ),
              )}
            </tbody>
          </table>
        </Section>
      )}
      <BusGroupSection
        {...view}
        title="De-energized buses"
        marker="deadBus"
        countByArea={summary.deEnergizedCountByArea}
        isMember={(bus) => state.isDeEnergized(bus)}
      />
      <BusGroupSection
        {...view}
        title="Unknown voltages"
        marker="unknownBus"
        countByArea={summary.unknownBusCountByArea}
        isMember={(bus) => state.buses.label[bus] === Label.unknown && !state.isDeEnergized(bus)}
      />
      {summary.conflictBreakers.length > 0 && (
        <Section title="Contradicted breaker reports" count={summary.conflictBreakers.length}>
          <List items={summary.conflictBreakers} limit={INITIAL_CONFLICT_COUNT}>
            {(index) => {
              const breaker = state.getBreaker(index, store.ageS);
              return (
                <Row
                  key={index}
                  store={store}
                  element={{ kind: "breaker", index }}
                  icon={<Marker name="conflict" size={16} />}
                  detail={`reports ${POSITION_NAMES[breaker.lastReportPosition]}`}
                >
                  {describePosition(breaker.position)}
                  <small>{LABEL_NAMES[breaker.label]}</small>
                </Row>
              );
            }}
          </List>
        </Section>
      )}
      <SettingConflictSection {...view} />
      <ViolationSection {...view} />
    </>
  );
}

export function AreaPanel({ store, picture }: ViewProps) {
  const { busStart } = store.model.geometry;
  const tiles = Array.from(picture.summary.unknownBusCountByArea, (unknownCount, area) => {
    const isSilent = store.silentAreas.includes(area);
    const isStale = store.isAreaStale(area) || isSilent;
    const currency = store.isAreaStale(area)
      ? "stale"
      : isSilent
        ? "silent"
        : picture.mode.kind === "live"
          ? "current"
          : "not live";
    const description = `Area ${area}: ${currency}, ${unknownCount} of ${busStart[area + 1] - busStart[area]} voltages unknown`;
    return (
      <button
        type="button"
        class={isStale ? "stale" : unknownCount ? "unknown" : undefined}
        title={description}
        aria-label={description}
        onClick={() => store.reveal({ kind: "area", index: area })}
      >
        {`${isStale ? "⚠" : unknownCount ? "?" : ""}${area}`}
      </button>
    );
  });
  return (
    <Section title="Areas" count={tiles.length}>
      <Note>
        ⚠ marks a stale or silent area, and ? one with unknown voltages. The others are as old as the version.
      </Note>
      <div class="tiles">{tiles}</div>
    </Section>
  );
}
