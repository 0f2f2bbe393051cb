/** What is wrong in the displayed version, and the state of each area. */

import { useRef } from "preact/hooks";
import { computeProbability, type Violation } from "../data/analysis";
import { BranchColumn, BusColumn, getAnalog, Label, LABEL_NAMES, POSITION_NAMES } from "../data/state";
import { formatCount, formatNumber } from "../format";
import type { MarkerName } from "../map/symbols";
import { AnalogValue, describePosition, Marker, Note, Remainder, Row, Section, type ViewProps } from "./common";

const MAX_VISIBLE_VIOLATIONS = 30;
const MAX_VISIBLE_CONFLICTS = 8;
const MAX_VISIBLE_AREAS = 3;

function ViolationRow({
  store,
  picture: { state },
  violation: { kind, element, limit },
}: ViewProps & { violation: Violation }) {
  const isOverload = kind === "overload";
  const analog = isOverload
    ? getAnalog(state.branches, element.index, BranchColumn.loading)
    : getAnalog(state.buses, element.index, BusColumn.voltage);
  const excess = (kind === "undervoltage" ? -1 : 1) * (analog.value - limit);
  const probability = computeProbability(excess / analog.sigma);
  const certainty = probability > 0.99 ? "over 99% likely" : `${Math.round(100 * probability)}% likely`;
  const subject = isOverload
    ? "overload"
    : `${kind === "undervoltage" ? "below" : "above"} ${formatNumber(limit, "pu")}`;
  const marker = excess > 0 ? kind : isOverload ? "conflict" : kind === "undervoltage" ? "lowBus" : "highBus";
  return (
    <Row
      store={store}
      element={element}
      icon={<Marker name={marker} size={16} />}
      detail={analog.label === Label.unknown ? "now unknown" : `${subject}, ${certainty}`}
    >
      <AnalogValue analog={analog} unit={isOverload ? "%" : "pu"} />
      <small>{LABEL_NAMES[analog.label]}</small>
    </Row>
  );
}

/** Lists the areas that have the most buses of some kind; each row leads to the first such bus. */
function BusGroupSection(
  props: ViewProps & { title: string; marker: MarkerName; countByArea: Int32Array; isMember(bus: number): boolean },
) {
  const { store, title, marker, countByArea, isMember } = props;
  const areas = [...countByArea.keys()].filter((area) => countByArea[area] > 0);
  if (!areas.length) return null;
  const shown = areas.sort((left, right) => countByArea[right] - countByArea[left]).slice(0, MAX_VISIBLE_AREAS);
  return (
    <Section title={title} count={countByArea.reduce((sum, count) => sum + count)}>
      {shown.map((area) => {
        let index = store.model.geometry.busStart[area];
        while (!isMember(index)) index++;
        return (
          <Row
            store={store}
            element={{ kind: "bus", index }}
            icon={<Marker name={marker} size={16} />}
            detail={`area ${area}`}
          >
            {countByArea[area] > 1 && `and ${formatCount(countByArea[area] - 1)} more`}
          </Row>
        );
      })}
      {areas.length > shown.length && <Note>{`Further areas: ${areas.length - shown.length}`}</Note>}
    </Section>
  );
}

export function AlarmPanel(view: ViewProps) {
  const { store, picture } = view;
  const { summary, violations, state } = picture;
  // The order is held while the pointer is on the list, so that a row cannot move away from a click.
  const heldOrder = useRef<Violation[]>(undefined);
  const shown = (heldOrder.current ?? violations.items).slice(0, MAX_VISIBLE_VIOLATIONS);
  const uncheckedCount = summary.voltageLabelCounts[Label.unknown];
  return (
    <>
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
        <Section title="Breakers that contradict flows" count={summary.conflictBreakers.length}>
          {summary.conflictBreakers.slice(0, MAX_VISIBLE_CONFLICTS).map((index) => {
            const breaker = state.getBreaker(index, store.ageS);
            return (
              <Row
                store={store}
                element={{ kind: "breaker", index }}
                icon={<Marker name="conflict" size={16} />}
                detail={`reports ${POSITION_NAMES[breaker.lastReportPosition]}`}
              >
                {describePosition(breaker.position)}
                <small>{LABEL_NAMES[breaker.label]}</small>
              </Row>
            );
          })}
          <Remainder count={summary.conflictBreakers.length} shownCount={MAX_VISIBLE_CONFLICTS} />
        </Section>
      )}
      <Section title="Limit violations" count={violations.count}>
        <div
          onPointerEnter={() => (heldOrder.current = violations.items)}
          onPointerLeave={() => (heldOrder.current = undefined)}
        >
          {shown.map((violation) => (
            <ViolationRow {...view} violation={violation} />
          ))}
        </div>
        <Remainder count={violations.count} shownCount={shown.length} />
        {!violations.count && <Note>No known value is beyond its limit.</Note>}
        {uncheckedCount > 0 && (
          <Note>{`Unknown voltages, which cannot be checked: ${formatCount(uncheckedCount)}`}</Note>
        )}
      </Section>
    </>
  );
}

export function AreaPanel({ store, picture }: ViewProps) {
  const { busStart } = store.model.geometry;
  const tiles = Array.from(picture.summary.unknownBusCountByArea, (unknownCount, area) => {
    const isStale = store.isAreaStale(area);
    const currency = isStale ? "stale" : picture.mode.kind === "live" ? "current" : "not live";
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
      <Note>⚠ marks a stale area, and ? one with unknown voltages. The others are as old as the version.</Note>
      <div class="tiles">{tiles}</div>
    </Section>
  );
}
