/** Switching orders: the one that is being edited, and its check. */

import type { Api } from "./api";
import type { LimitViolation } from "./simulation";

export const MAX_STEP_COUNT = 100;

export const STEP_TITLES = {
  open_breaker: "Open",
  close_breaker: "Close",
  open_branch: "Open branch",
  close_branch: "Close branch",
  set_tap: "Move the tap of",
  set_shunt: "Switch shunt",
  set_generator: "Set generator",
  stop_generator: "Stop generator",
};

export interface OrderStep {
  type: keyof typeof STEP_TITLES;
  id: string | number;
  value: number | null;
  allows_loss: boolean;
}

export interface Order {
  title: string;
  steps: OrderStep[];
  max_angle_deg: number;
}

export interface StepCheck {
  verdict: "pass" | "warning" | "fail";
  problems: { verdict: "warning" | "fail"; message: string }[];
  lost_load_mw: number;
  lost_generation_mw: number;
  restored_load_mw: number;
  switched_mva: number | null;
  angle_deg: number | null;
  violations: LimitViolation[];
}

export interface OrderJob {
  id: string;
  status: "queued" | "running" | "done" | "failed" | "cancelled";
  version: number;
  as_of: string;
  order: Order;
  step_count: number;
  error: string | null;
  warnings: string[];
  result: {
    model_hash: string;
    verdict: StepCheck["verdict"] | "cannot_answer";
    cannot_answer: string | null;
    first_failed_step: number | null;
    steps: StepCheck[];
    warnings: string[];
  } | null;
}

export function isOpen(job?: OrderJob): boolean {
  return job?.status === "queued" || job?.status === "running";
}

/** Any edit drops `job`, so a verdict is only ever shown beside the steps that it is about. */
export class OrderEditor {
  order: Order = { title: "", steps: [], max_angle_deg: 30 };
  /** Of the model whose IDs the steps have, if that is known. */
  modelHash?: string;
  job?: OrderJob;
  /** Of `job`, or of the job that is being fetched. */
  jobId?: string;
  isWaiting = false;
  error?: string;
  private requestCount = 0;

  constructor(
    public api: Api,
    private readonly render: () => void,
  ) {}

  editOrder(changes: Partial<Order>): void {
    this.order = { ...this.order, ...changes };
    if (!this.order.steps.length) this.modelHash = undefined;
    this.dropJob();
  }

  addStep(step: OrderStep, modelHash: string): void {
    this.modelHash ??= modelHash;
    this.editOrder({ steps: [...this.order.steps, step].slice(0, MAX_STEP_COUNT) });
  }

  dropJob(): void {
    this.requestCount++;
    this.job = this.jobId = this.error = undefined;
    this.isWaiting = false;
    this.render();
  }

  checkOrder(version: number): void {
    void this.followJob(() => this.api.sendJson("POST", "/v1/switching-orders", { ...this.order, version }));
  }

  /** Replaces the edited order with that of a link. */
  loadOrder(id: string): void {
    if (id === this.jobId) return;
    void this.followJob(() => this.api.getJson(`/v1/switching-orders/${encodeURIComponent(id)}`), id);
  }

  private async followJob(start: () => Promise<OrderJob>, id?: string): Promise<void> {
    const requestCount = ++this.requestCount;
    [this.job, this.error, this.jobId, this.isWaiting] = [undefined, undefined, id, true];
    this.render();
    try {
      for (let job = await start(); requestCount === this.requestCount;) {
        const { title, steps, max_angle_deg } = job.order;
        [this.job, this.jobId, this.order] = [job, job.id, { title, steps, max_angle_deg }];
        [this.modelHash, this.isWaiting] = [job.result?.model_hash ?? this.modelHash, isOpen(job)];
        this.render();
        if (!isOpen(job)) return;
        job = await this.api.getJson<OrderJob>(`/v1/switching-orders/${job.id}`, { wait_s: 1 });
      }
    } catch (error) {
      if (requestCount !== this.requestCount) return;
      [this.job, this.jobId, this.error, this.isWaiting] = [undefined, undefined, (error as Error).message, false];
      this.render();
    }
  }
}
