/** Switching orders: the one that is being edited, and its check. */

import type { Api } from "./api";
import { loadDraft, saveDraft } from "./drafts";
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

export function getOrderPath(id: string): string {
  return `/v1/switching-orders/${encodeURIComponent(id)}`;
}

export interface OrderDraft {
  order: Order;
  modelHash?: string;
}

const EMPTY_ORDER: Order = { title: "", steps: [], max_angle_deg: 30 };

function isSameOrder(left: Order, right: Order): boolean {
  const encode = ({ title, steps }: Order) =>
    JSON.stringify([title, steps.map(({ type, id, value, allows_loss }) => [type, String(id), value, allows_loss])]);
  return encode(left) === encode(right);
}

/** Any edit drops `job`, so a verdict is only ever shown beside the steps that it is about. */
export class OrderEditor {
  order = EMPTY_ORDER;
  /** Of the model whose IDs the steps have, if that is known. */
  modelHash?: string;
  /** The operator's own orders that links have replaced. */
  replacedDrafts: OrderDraft[] = [];
  job?: OrderJob;
  /** Of `job`, or of the linked job that is being fetched or could not be. */
  jobId?: string;
  isWaiting = false;
  error?: string;
  /** False for a linked order that the operator has not changed. */
  private isEdited = false;
  private requestCount = 0;

  constructor(
    public api: Api,
    private readonly render: () => void,
  ) {
    Object.assign(this, loadDraft(api.session, "order"));
  }

  get hasDraft(): boolean {
    return this.isEdited || this.replacedDrafts.length > 0;
  }

  editOrder(changes: Partial<Order>): void {
    this.order = { ...this.order, ...changes };
    if (!this.order.steps.length) this.modelHash = undefined;
    this.isEdited = !isSameOrder(this.order, EMPTY_ORDER);
    this.dropJob();
  }

  /** Returns false, and changes nothing, if the order would exceed MAX_STEP_COUNT. */
  addSteps(steps: OrderStep[], modelHash: string): boolean {
    if (this.order.steps.length + steps.length > MAX_STEP_COUNT) return false;
    this.modelHash ??= modelHash;
    this.editOrder({ steps: [...this.order.steps, ...steps] });
    return true;
  }

  dropJob(): void {
    this.requestCount++;
    this.job = this.jobId = this.error = undefined;
    this.isWaiting = false;
    this.publish();
  }

  checkOrder(version: number): void {
    void this.followJob(() => this.api.sendJson("POST", "/v1/switching-orders", { ...this.order, version }));
  }

  /** Shows the order of a link. The operator's own goes to `replacedDrafts`. */
  loadOrder(id: string): void {
    if (id === this.jobId && !this.error) return;
    this.replaceOrder({ order: EMPTY_ORDER });
    void this.followJob(() => this.api.getJson(getOrderPath(id)), id);
  }

  restoreDraft(draft: OrderDraft): void {
    this.discardDraft(draft);
    this.replaceOrder(draft);
    this.editOrder({});
  }

  discardDraft(draft: OrderDraft): void {
    this.replacedDrafts = this.replacedDrafts.filter((other) => other !== draft);
    this.publish();
  }

  private replaceOrder({ order, modelHash }: OrderDraft): void {
    if (this.isEdited) this.replacedDrafts.push({ order: this.order, modelHash: this.modelHash });
    [this.order, this.modelHash, this.isEdited] = [order, modelHash, false];
  }

  private publish(): void {
    const { order, modelHash, isEdited, replacedDrafts } = this;
    saveDraft(this.api.session, "order", { ...(isEdited && { order, modelHash, isEdited }), replacedDrafts });
    this.render();
  }

  private adoptJob(job: OrderJob): void {
    const { title, steps, max_angle_deg } = job.order;
    const ownDraft = this.replacedDrafts.find(({ order }) => isSameOrder(order, job.order));
    this.replacedDrafts = this.replacedDrafts.filter((draft) => draft !== ownDraft);
    this.isEdited ||= ownDraft !== undefined;
    [this.job, this.jobId, this.order] = [job, job.id, { title, steps, max_angle_deg }];
    this.modelHash = job.result?.model_hash ?? this.modelHash ?? ownDraft?.modelHash;
    this.isWaiting = isOpen(job);
    this.publish();
  }

  private async followJob(start: () => Promise<OrderJob>, linkedId?: string): Promise<void> {
    const requestCount = ++this.requestCount;
    [this.job, this.error, this.jobId, this.isWaiting] = [undefined, undefined, linkedId, true];
    this.publish();
    try {
      for (let job = await start(); requestCount === this.requestCount;) {
        this.adoptJob(job);
        if (!isOpen(job)) return;
        job = await this.api.getJson<OrderJob>(getOrderPath(job.id), { wait_s: 1 });
      }
    } catch (error) {
      if (requestCount !== this.requestCount) return;
      [this.job, this.jobId, this.error, this.isWaiting] = [undefined, linkedId, (error as Error).message, false];
      this.render();
    }
  }
}
