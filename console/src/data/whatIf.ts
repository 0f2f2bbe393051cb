/** What-if jobs, and the outages that each step of a result draws on the map. */

import type { Store } from "../store";
import { fetchVersion } from "./history";
import type { ElementKind } from "./model";

const POLL_INTERVAL_MS = 250;

export interface Action {
  type: "open_breaker" | "close_breaker" | "lose_branch" | "lose_generator" | "lose_substation";
  id: string | number;
}

export interface Step {
  time_s: number;
  cause: string;
  opened_branch_ids: number[];
  lost_bus_ids: number[];
  lost_mw: number;
}

export interface Result {
  steps: Step[];
  /** These three are null with `cannot_answer`. */
  lost_mw: number | null;
  lost_bus_count: number | null;
  island_count: number | null;
  violations: { kind: string; element_id: number; value: number }[];
  assumptions: string[];
  warnings: string[];
  outcome_range: {
    min_lost_mw: number;
    max_lost_mw: number;
    variants: { description: string; lost_mw: number | null }[];
  } | null;
  cannot_answer: string | null;
}

export interface Job {
  id: string;
  status: "queued" | "running" | "done" | "failed" | "cancelled";
  error: string | null;
  version: number;
  mode: "ac" | "dc";
  actions: Action[];
  step_count: number;
  /** About what has happened since the version. */
  warnings: string[];
  result: Result | null;
}

export interface Simulation {
  job: Job;
  result: Result;
  /** The rows of the branches that open, and of the buses that lose supply, in each step. */
  outages: { branches: number[]; buses: number[] }[];
}

export function collectOutages(simulation: Simulation | undefined, stepCount: number) {
  const steps = simulation?.outages.slice(0, stepCount) ?? [];
  return { branches: steps.flatMap((step) => step.branches), buses: steps.flatMap((step) => step.buses) };
}

/** Applies the first `stepCount` steps, and moves the map to their outages. */
export function showStep(store: Store, simulation: Simulation, stepCount: number): void {
  const { branches, buses } = collectOutages(simulation, stepCount);
  const focus = [
    ...branches.map((index) => ({ kind: "branch" as const, index })),
    ...buses.map((index) => ({ kind: "bus" as const, index })),
  ];
  store.update({ simulationStep: stepCount, diagramSubstation: undefined, focus: focus.length ? focus : store.focus });
}

function getJobPath(id: string): string {
  return `/v1/what-ifs/${encodeURIComponent(id)}`;
}

function followJob(store: Store, start: () => Promise<Job>): void {
  void store.showFixed("Running the what-if", async (isSuperseded) => {
    let job = await start();
    try {
      while ((job.status === "queued" || job.status === "running") && !isSuperseded()) {
        store.update({ pendingJob: job });
        await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
        job = await store.api.getJson<Job>(getJobPath(job.id));
      }
    } finally {
      if (store.pendingJob?.id === job.id) store.update({ pendingJob: undefined });
    }
    const { result } = job;
    if (!result) throw new Error(`The what-if has no result: ${job.error ?? `it is ${job.status}`}.`);
    const findRows = (kind: ElementKind, ids: number[]) =>
      ids.flatMap((id) => store.model.findElement(kind, id)?.index ?? []);
    const outages = result.steps.map((step) => ({
      branches: findRows("branch", step.opened_branch_ids),
      buses: findRows("bus", step.lost_bus_ids),
    }));
    const simulation = { job, result, outages };
    const encoded = await fetchVersion(store, job.version);
    if (!isSuperseded()) showStep(store, simulation, 1);
    return { encoded, mode: { kind: "simulation", simulation } };
  });
}

export function runWhatIf(store: Store, version: number, mode: Job["mode"], actions: Action[]): void {
  followJob(store, () => store.api.sendJson("POST", "/v1/what-ifs", { version, mode, actions }));
}

export function showSimulation(store: Store, id: string): void {
  followJob(store, () => store.api.getJson(getJobPath(id)));
}

export function cancelJob(store: Store, job: Job): void {
  store.showLive();
  store.api.sendJson("DELETE", getJobPath(job.id)).catch((error: Error) => store.update({ error: error.message }));
}
