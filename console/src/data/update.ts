/** The update message of gridtwin.protocol.subscription, and the claim that it is current. */

const FORMAT_VERSION = 1;
export const STALE_AFTER_S = 5;

export interface UpdateHeader {
  format_version: number;
  model_hash: string;
  history_id: string | null;
  version: number;
  as_of_us: number;
  request_id: number;
  age_us: number;
  stale_areas: number[];
  /** Those in which most gateways are silent, or no voltage is known. */
  silent_areas: number[];
  silent_gateway_count: number;
  /** Those that were stale even while a stored version was current. An API node of release 0.4.0 omits it. */
  frameless_areas?: number[];
  /** With the latest version of a centre that has a partner. */
  pair?: { centre: string; partner: string; overrides_may_be_outdated: boolean; is_model_outdated: boolean };
}

/** Every area of one version, indexed by area. */
export interface EncodedVersion {
  header: UpdateHeader;
  keyframes: Uint8Array[];
  deltas: Uint8Array[];
}

/** Splits `buffer`. `keyframes` holds those that the connection carried before, and is updated. */
export function parseUpdate(buffer: ArrayBuffer, keyframes: Uint8Array[] = []): EncodedVersion {
  const view = new DataView(buffer);
  let offset = 4;
  const takeBytes = (length: number) => new Uint8Array(buffer, (offset += length) - length, length);
  const header: UpdateHeader = JSON.parse(new TextDecoder().decode(takeBytes(view.getUint32(0, true))));
  if (header.format_version !== FORMAT_VERSION) {
    throw new Error(`update has format_version=${header.format_version}; expected ${FORMAT_VERSION}`);
  }
  const deltas: Uint8Array[] = [];
  while (offset < buffer.byteLength) {
    const [area, keyframeLength, deltaLength] = [0, 4, 8].map((field) => view.getUint32(offset + field, true));
    offset += 12;
    // A copy, because a view would keep the whole message in memory.
    if (keyframeLength) keyframes[area] = takeBytes(keyframeLength).slice();
    deltas[area] = takeBytes(deltaLength);
  }
  return { header, keyframes: keyframes.slice(), deltas };
}

const SUSPENSION_THRESHOLD_MS = 1000;
let wallClockLeadMs = Date.now() - performance.now();
let suspendedMs = 0;

/**
 * Returns a monotonic time that also advances while the machine sleeps, which performance.now() does not.
 * Sleep shows as a forward step of the wall clock. A wrong wall clock has no effect, and a step of it ages only
 * the claim that is held at that moment.
 */
export function readMonotonicClockS(): number {
  const nowMs = performance.now();
  const leadMs = Date.now() - nowMs;
  if (leadMs - wallClockLeadMs > SUSPENSION_THRESHOLD_MS) suspendedMs += leadMs - wallClockLeadMs;
  wallClockLeadMs = leadMs;
  return (nowMs + suspendedMs) / 1000;
}

/** A version was `ageAtRequestS` old when a request that this page sent at `requestedAtS` reached the server. */
export class CurrencyClaim {
  constructor(
    private readonly requestedAtS: number,
    private readonly ageAtRequestS: number,
  ) {}

  getAgeS(): number {
    return Math.max(0, this.ageAtRequestS + readMonotonicClockS() - this.requestedAtS);
  }

  /** Returns the time until the version must be shown as stale, which is negative once it must. */
  getRemainingS(): number {
    return STALE_AFTER_S - Math.max(this.getAgeS(), readMonotonicClockS() - this.requestedAtS);
  }
}
