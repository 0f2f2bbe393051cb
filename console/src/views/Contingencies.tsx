/** What each single outage would cause, the worst first. */

import { useState } from "preact/hooks";
import { runWhatIf } from "../actions/whatIf";
import {
  type Contingency,
  fetchContingencies,
  findWorstOutage,
  MAX_ROW_COUNT,
  type ModelledRun,
} from "../data/contingencies";
import type { ElementRef, GridModel } from "../data/model";
import { addElementNames } from "../data/serverTexts";
import { formatCode, formatCount, formatDuration, formatNumber } from "../format";
import type { Store } from "../store";
import { Note, Row, Section, type ViewProps } from "./common";
import { growLimit, HeldOrder, More } from "./lists";
import { LoadedContent, useLoaded } from "./loading";

const REFRESH_INTERVAL_MS = 3000;
const INITIAL_ROW_COUNT = 30;

function getName(model: GridModel, kind: "branch" | "bus" | "generator", id: number): string {
  if (kind === "generator") return `Generator ${model.describeUnit(kind, id)}`;
  const element = model.findElement(kind, id);
  return element ? model.getName(element) : `${kind[0].toUpperCase()}${kind.slice(1)} ${id}`;
}

function describeFinding(
  model: GridModel,
  { finding, violations, violation_count, lost_load_mw }: Contingency,
): string {
  const worst = finding === "no_solution" ? undefined : violations[0];
  return [
    finding === "no_solution" && "no power flow solution",
    worst?.kind === "overload"
      ? `${getName(model, "branch", worst.element_id)} at ${formatNumber(worst.value, "%")} %`
      : worst && `${getName(model, "bus", worst.element_id)} at ${formatNumber(worst.value, "pu")} pu`,
    finding === "normal_rating" && "within its emergency rating",
    worst && violation_count > 1 && `${formatCount(violation_count - 1)} more`,
    lost_load_mw > 0 && `${formatNumber(lost_load_mw, "MW")} MW of load lost`,
  ]
    .filter(Boolean)
    .join(", ");
}

/** Returns the branch, or the generator's bus, in the run's model. */
function findOutageElement(model: GridModel, { kind, id }: Contingency): ElementRef | undefined {
  return kind === "branch" ? model.findElement(kind, id) : model.findUnitBus(kind, id);
}

function OutageDetails({ store, model, row }: { store: Store; model: GridModel; row: Contingency }) {
  const translate = (element?: ElementRef) => element && store.model.translateElement(model, element);
  const omittedCount = row.violation_count - row.violations.length;
  return (
    <div class="stack alarm-members">
      <Row
        store={store}
        element={translate(findOutageElement(model, row))}
        title={getName(model, row.kind, row.id)}
        detail="the element that is lost"
      />
      {row.violations.map(({ kind, element_id, value }) => {
        const [elementKind, unit] = kind === "overload" ? (["branch", "%"] as const) : (["bus", "pu"] as const);
        return (
          <Row
            store={store}
            element={translate(model.findElement(elementKind, element_id))}
            title={getName(model, elementKind, element_id)}
            detail={formatCode(kind)}
          >
            {`${formatNumber(value, unit)} ${unit}`}
            <small>simulated</small>
          </Row>
        );
      })}
      {omittedCount > 0 && (
        <Note>{`The analysis does not keep the ${formatCount(omittedCount)} milder violations.`}</Note>
      )}
    </div>
  );
}

function OutageRow({ store, run, row }: { store: Store; run: ModelledRun; row: Contingency }) {
  const [isExpanded, setIsExpanded] = useState(false);
  const model = run.model!;
  const open = () => {
    const outage = findOutageElement(model, row);
    const element = outage && store.model.translateElement(model, outage);
    if (element) store.reveal(element);
    if (!store.canOperate) return;
    store.update({ tab: "whatif" });
    runWhatIf(store, run.version, "ac", [{ type: `lose_${row.kind}`, id: row.id }]);
  };
  const [name, finding] = [getName(model, row.kind, row.id), describeFinding(model, row)];
  return (
    <>
      <div class="item outage">
        <button type="button" class="row" title={`If ${name} is lost: ${finding}`} onClick={open}>
          <span class="row-text">
            <span class="row-title">
              <span>{name}</span>
            </span>
            <span class="row-detail">{finding}</span>
          </span>
          <span class="row-end">
            {row.is_new && <span class="tag warning">new</span>}
            <small>{row.has_assumed_inputs ? "assumed inputs" : "simulated"}</small>
          </span>
        </button>
        <button
          type="button"
          class="small"
          aria-label={`Details of ${name}`}
          aria-expanded={isExpanded}
          onClick={() => setIsExpanded(!isExpanded)}
        >
          {isExpanded ? "▾" : "▸"}
        </button>
      </div>
      {isExpanded && <OutageDetails store={store} model={model} row={row} />}
    </>
  );
}

function describeWorstOutage(run: ModelledRun): string {
  const { row, isCertain } = findWorstOutage(run)!;
  const name = getName(run.model!, row.kind, row.id);
  const scope = isCertain ? "" : ` of the first ${formatCount(run.contingencies.length)} rows`;
  return `The worst${scope} is the loss of ${name}: ${describeFinding(run.model!, row)}.`;
}

function countFindings(run: ModelledRun): number {
  return Object.values(run.finding_counts).reduce((sum, count) => sum + count);
}

function describeVerdict(run: ModelledRun): string {
  const { no_solution, limit, normal_rating, lost_load } = run.finding_counts;
  const count = formatCount(run.outage_count);
  if (run.cannot_answer) return `Not checked. ${run.cannot_answer}`;
  if (run.verdict === "secure") return `All ${count} outages were secure.`;
  const existingCount = run.existing_violations.length;
  return [
    run.verdict === "incomplete" ? "Incomplete, so not known to be secure." : "Not secure.",
    `Of ${count} outages, ${formatCount(no_solution)} have no solution, ${formatCount(limit + normal_rating)} add or worsen a violation, and ${formatCount(lost_load)} only lose load.`,
    existingCount
      ? `The version itself has ${formatCount(existingCount)} ${existingCount > 1 ? "violations" : "violation"}.`
      : "",
  ].join(" ");
}

function OutageList(props: { store: Store; run: ModelledRun; rows: Contingency[] }) {
  const { store, run, rows } = props;
  return (
    <HeldOrder items={rows} getKey={({ kind, id }) => `${kind} ${id}`}>
      {(row) => <OutageRow store={store} run={run} row={row} />}
    </HeldOrder>
  );
}

export function ContingencyPanel({ store }: ViewProps) {
  const [limit, setLimit] = useState(INITIAL_ROW_COUNT);
  const loaded = useLoaded("", () => fetchContingencies(store.api, store.models, limit), REFRESH_INTERVAL_MS);
  const describeAge = (run: ModelledRun) => `version ${run.version}, ${formatDuration(run.age_s + loaded.ageS)} old`;
  const showMore = () => {
    setLimit(Math.min(growLimit(limit), MAX_ROW_COUNT));
    loaded.reload();
  };
  return (
    <LoadedContent loaded={loaded} subject="The N-1 analysis">
      {({ is_enabled, finished, running }) => {
        const rows = finished?.contingencies.slice(0, limit).filter(({ finding }) => finding) ?? [];
        const earlyRows =
          running?.contingencies.slice(0, limit).filter(({ finding, is_new }) => finding && (is_new || !finished)) ??
          [];
        const isReassuring = finished?.verdict === "secure" && !finished.is_stale && !loaded.isOutdated;
        return (
          <>
            {!is_enabled && <Note>Continuous N-1 is turned off in the cluster's configuration.</Note>}
            {running && (
              <Section title="Run in progress">
                <Note>
                  {running.outage_count
                    ? `${formatCount(running.finished_count)} of ${formatCount(running.outage_count)} outages of ${describeAge(running)}.${finished ? " Only new findings are listed." : ""}`
                    : `Starting on ${describeAge(running)}.`}
                </Note>
                <OutageList store={store} run={running} rows={earlyRows} />
              </Section>
            )}
            <Section title="If one element is lost" count={finished ? countFindings(finished) : undefined}>
              {!finished && <p class="callout warning">No run has finished, so the grid is not known to be secure.</p>}
              {finished && (
                <>
                  <p class={isReassuring ? "callout" : "callout warning"}>
                    <span class="tag simulated">{`simulated on ${describeAge(finished)}`}</span>{" "}
                    {finished.is_stale && <strong>Too old to rely on. </strong>}
                    {describeVerdict(finished)}
                  </p>
                  {finished.warnings.map((warning) => (
                    <p class="callout warning">{finished.model ? addElementNames(finished.model, warning) : warning}</p>
                  ))}
                  {rows.length > 0 && (
                    <>
                      <p>{describeWorstOutage(finished)}</p>
                      <Note>
                        In order: no solution, beyond a limit, within an emergency rating, lost load. In each, new rows
                        come first, then the most severe.
                      </Note>
                    </>
                  )}
                  <OutageList store={store} run={finished} rows={rows} />
                  {limit < MAX_ROW_COUNT && (
                    <More count={countFindings(finished)} shownCount={rows.length} onClick={showMore} />
                  )}
                  {finished.assumptions.length > 0 && <Note>{finished.assumptions.join(" ")}</Note>}
                  {store.canOperate && rows.length > 0 && <Note>A row opens as a what-if on the run's version.</Note>}
                </>
              )}
            </Section>
          </>
        );
      }}
    </LoadedContent>
  );
}
