/** Text for times, numbers and the estimator's codes. All times are UTC. */

const COUNT_FORMAT = new Intl.NumberFormat("en-US");

export function formatCount(count: number): string {
  return COUNT_FORMAT.format(count);
}

export function formatClock(timeMs: number, fractionDigits = 0): string {
  return new Date(timeMs).toISOString().slice(11, fractionDigits ? 20 + fractionDigits : 19);
}

export function formatDateTime(timeMs: number, fractionDigits = 0): string {
  return `${new Date(timeMs).toISOString().slice(0, 10)} ${formatClock(timeMs, fractionDigits)} UTC`;
}

export function formatDuration(seconds: number): string {
  if (!Number.isFinite(seconds)) return "none";
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export type Unit = "pu" | "°" | "MW" | "Mvar" | "%";

const MAX_FRACTION_DIGITS = 6;

/** With a `sigma`, the rounding error is at most half of it. */
export function formatNumber(value: number, unit: Unit, sigma = 0): string {
  const magnitude = Math.abs(value);
  const powerDigits = magnitude >= 10 || value === 0 ? 1 : magnitude >= 0.1 ? 2 : 3;
  const digits = { pu: 3, "°": 2, "%": 0, MW: powerDigits, Mvar: powerDigits }[unit];
  const sigmaDigits = sigma > 0 ? Math.min(Math.ceil(-Math.log10(sigma)), MAX_FRACTION_DIGITS) : 0;
  return value
    .toFixed(Math.max(digits, sigmaDigits))
    .replace(/^-(?=[0.]*$)/, "")
    .replace("-", "−");
}

export function formatSigma(sigma: number): string {
  return sigma >= 10 ? sigma.toFixed(0) : sigma === 0 ? "0" : String(Number(sigma.toPrecision(1)));
}

export function formatCode(code: string): string {
  return code.replaceAll("_", " ");
}

/** Indexed by gridtwin.model.state.Reason. */
export const REASON_TEXTS = [
  "no telemetry reached the estimator for this area",
  "a fresh reading measures it",
  "other fresh readings determine it",
  "the fresh readings do not determine it",
  "the estimate did not converge here",
  "it is de-energized",
  "a breaker is open",
  "its own sensor was rejected",
  "a nearby breaker position is unknown",
  "the branch has no rating",
  "its island has no angle reference",
  "other sensors' readings prove it",
  "there is no recent evidence",
  "other readings contradict it",
  "a crew reported it",
  "only statuses or one gateway's exact zeros report it dead, and failed inputs read the same",
  "it has no sensor and no crew report; the estimate assumes its normal position",
];

/** Indexed by gridtwin.model.frame.Evidence. */
export const EVIDENCE_TEXTS = [
  "never reported",
  "fresh",
  "expired",
  "reports are missing (sequence gap)",
  "not usable",
  "neither open nor closed",
  "reports disagree",
  "chattering",
  "replaced by a crew report",
];

/** Indexed by gridtwin.model.frame.RejectionReason. */
export const REJECTION_TEXTS = [
  "",
  "outvoted by redundant sensors",
  "redundant sensors disagree",
  "two values for one time",
  "bad quality",
  "wrong clock",
  "suppressed by an operator",
  "inconsistent with other readings",
  "sign is reversed",
  "wrong scale",
  "contradicted by other readings",
  "superseded by newer readings",
];
