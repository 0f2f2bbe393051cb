/** The continuous N-1 analysis. */

import type { Api } from "./api";
import type { GridModel } from "./model";
import type { ModelCache } from "./models";

export const MAX_ROW_COUNT = 2000;
/** Bounds the rows that each refresh loads only to find the worst outage. */
const MAX_SEARCHED_ROW_COUNT = 500;

export type Finding = "no_solution" | "limit" | "normal_rating" | "lost_load";

export interface Contingency {
  kind: "branch" | "generator";
  id: number;
  finding: Finding | null;
  lost_load_mw: number;
  /** Orders the rows that have the same `finding`. */
  severity: number;
  violations: { kind: string; element_id: number; value: number }[];
  violation_count: number;
  has_assumed_inputs: boolean;
  is_new: boolean;
}

export interface ContingencyRun {
  version: number;
  model_hash: string | null;
  age_s: number;
  is_stale: boolean;
  verdict: "secure" | "insecure" | "incomplete";
  outage_count: number;
  finished_count: number;
  finding_counts: Record<Finding, number>;
  cannot_answer: string | null;
  existing_violations: unknown[];
  assumptions: string[];
  warnings: string[];
  contingencies: Contingency[];
}

export interface ModelledRun extends ContingencyRun {
  /** That of the run's version, whose IDs it has. Absent before its first rows. */
  model?: GridModel;
}

export interface ContingencyStatus<Run = ModelledRun> {
  is_enabled: boolean;
  finished: Run | null;
  running: Run | null;
}

/** Rows start with the worst finding, its new rows first, so an older and worse one may not have been loaded. */
export function findWorstOutage({ contingencies, finding_counts }: ContingencyRun) {
  const finding = contingencies[0]?.finding;
  if (!finding) return undefined;
  const peers = contingencies.filter((row) => row.finding === finding);
  const row = peers.reduce((left, right) => (right.severity > left.severity ? right : left));
  const peerCount = finding_counts[finding];
  return { row, peerCount, isCertain: peers.some(({ is_new }) => !is_new) || peers.length === peerCount };
}

/** A run has over `limit` rows if the worst outage may be behind them. */
export async function fetchContingencies(api: Api, models: ModelCache, limit: number): Promise<ContingencyStatus> {
  const fetchRows = (rowCount: number) =>
    api.getJson<ContingencyStatus<ContingencyRun>>("/v1/contingencies", { limit: rowCount });
  let status = await fetchRows(limit);
  const worst = status.finished && findWorstOutage(status.finished);
  if (worst && !worst.isCertain && limit < MAX_SEARCHED_ROW_COUNT) {
    status = await fetchRows(Math.min(worst.peerCount, MAX_SEARCHED_ROW_COUNT));
  }
  const addModel = async (run: ContingencyRun | null) =>
    run && { ...run, model: run.model_hash ? await models.load(run.model_hash) : undefined };
  return { ...status, finished: await addModel(status.finished), running: await addModel(status.running) };
}
