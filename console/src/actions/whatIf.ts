/** Runs what-if jobs, and shows their steps. */

import { type Api, ApiError } from "../data/api";
import { fetchVersion } from "../data/history";
import { type Action, createSimulation, getJobPath, type Job, type Simulation } from "../data/simulation";
import type { Store } from "../store";

const POLL_INTERVAL_MS = 250;
/** A job outlives its API node, so the page keeps asking for this long while no node answers. */
const OUTAGE_TIMEOUT_MS = 30_000;

function sleep(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}

async function retryDuringOutage<T>(request: () => Promise<T>, isSuperseded: () => boolean): Promise<T> {
  for (const deadlineMs = performance.now() + OUTAGE_TIMEOUT_MS; ; await sleep()) {
    try {
      return await request();
    } catch (error) {
      if (!(error instanceof ApiError && error.isRetryable) || isSuperseded() || performance.now() > deadlineMs) {
        throw error;
      }
    }
  }
}

/** Applies the first `stepCount` steps, and moves the map to their outages. */
export function showStep(store: Store, simulation: Simulation, stepCount: number): void {
  const simulationStep = Math.min(stepCount, simulation.outages.length);
  const elements = simulation.outages
    .slice(0, simulationStep)
    .flatMap(({ branches, buses }) => [
      ...branches.map((index) => ({ kind: "branch" as const, index })),
      ...buses.map((index) => ({ kind: "bus" as const, index })),
    ]);
  const canFocus = elements.length > 0 && simulation.model === store.model;
  store.update({ simulationStep, focus: canFocus ? elements : store.focus });
}

function followJob(store: Store, start: (api: Api) => Promise<Job>, stepCount: number): void {
  const { api } = store;
  void store.showFixed("Running the what-if", async (isSuperseded) => {
    let job = await retryDuringOutage(() => start(api), isSuperseded);
    try {
      while ((job.status === "queued" || job.status === "running") && !isSuperseded()) {
        store.update({ pendingJob: job });
        await sleep();
        job = await retryDuringOutage(() => api.getJson<Job>(getJobPath(job.id)), isSuperseded);
      }
    } finally {
      if (store.pendingJob?.id === job.id) store.update({ pendingJob: undefined });
    }
    if (!job.result) throw new Error(`The what-if has no result: ${job.error ?? `it is ${job.status}`}.`);
    const encoded = await retryDuringOutage(() => fetchVersion(api, job.version), isSuperseded);
    const simulation = createSimulation(await store.models.load(encoded.header.model_hash), job, job.result);
    if (!isSuperseded()) showStep(store, simulation, stepCount);
    return { encoded, mode: { kind: "simulation", simulation } };
  });
}

export function runWhatIf(
  store: Store,
  version: number,
  mode: Job["mode"],
  actions: Action[],
  hasAllVariants?: true,
): void {
  const request = { version, mode, actions, all_variants: hasAllVariants };
  followJob(store, (api) => api.sendJson("POST", "/v1/what-ifs", request), 1);
}

export function showSimulation(store: Store, id: string, stepCount: number): void {
  followJob(store, (api) => api.getJson(getJobPath(id)), stepCount);
}

export function cancelJob(store: Store, job: Job): void {
  store.stopLoading();
  store.api.sendJson("DELETE", getJobPath(job.id)).catch((error: Error) => store.update({ error: error.message }));
}
