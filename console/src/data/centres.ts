/** Chooses between the two centres of a pair. The rule and its times are those of gridtwin.client.operator_centres. */

import { Api, type Session } from "./api";
import { readMonotonicClockS } from "./update";

const CHECK_DELAY_S = 1.5;
const PROBE_TIMEOUT_MS = 2000;
const MIN_CHECK_INTERVAL_S = 1;
/** The other centre is also probed while the present one is current, so that operators learn if they have no backup. */
const STANDBY_INTERVAL_S = 5;

export const Health = { unavailable: 0, stale: 1, telemetryLost: 2, current: 3 };

async function fetchHealth(api: Api): Promise<number> {
  const statuses = api.askEveryNode<{ stale: boolean; telemetry_lost: boolean }>("/v1/status", PROBE_TIMEOUT_MS);
  const healths = statuses.map((request) =>
    request.then(
      ({ stale, telemetry_lost }) => (stale ? Health.stale : telemetry_lost ? Health.telemetryLost : Health.current),
      () => Health.unavailable,
    ),
  );
  const current = healths.map(async (health) => ((await health) === Health.current ? health : Promise.reject()));
  return Promise.any(current).catch(async () => Math.max(...(await Promise.all(healths))));
}

export interface CentreChange {
  from: string;
  isManual: boolean;
}

export class Centres {
  /** Each centre has its own, so no request with one centre's version number can reach the other. */
  api: Api;
  other?: Api;
  /** Undefined until the first probe has ended. */
  otherHealth?: number;
  /** Until the operator dismisses it. */
  lastChange?: CentreChange;
  onChange = () => {};
  private progressAtS = readMonotonicClockS();
  private checkedAtS = -Infinity;
  private otherProbedAtS = -Infinity;
  private isChecking = false;

  constructor(session: Session) {
    const { pair, api_urls } = session;
    const ownUrls = [location.origin, location.origin.replace("//localhost", "//127.0.0.1")];
    this.api = new Api(session, [location.origin, ...api_urls.filter((url) => !ownUrls.includes(url))], pair?.centre);
    if (pair) this.other = new Api(session, pair.partner_urls, pair.partner);
  }

  /** Call it for each version that is current and has its telemetry. */
  recordProgress(): void {
    this.progressAtS = readMonotonicClockS();
  }

  /** Call it often. It changes centres if the present one has delivered nothing current, and the other is better. */
  async check(): Promise<void> {
    const { api, other } = this;
    const nowS = readMonotonicClockS();
    if (!other) return;
    if (nowS - this.otherProbedAtS > STANDBY_INTERVAL_S) void this.probeOther(other);
    if (this.isChecking || nowS - this.progressAtS < CHECK_DELAY_S) return;
    if (nowS - this.checkedAtS < MIN_CHECK_INTERVAL_S) return;
    this.isChecking = true;
    const health = await fetchHealth(api);
    const isOtherBetter = health < Health.current && (await this.probeOther(other)) > health;
    [this.isChecking, this.checkedAtS] = [false, readMonotonicClockS()];
    if (isOtherBetter && api === this.api) this.changeCentre(false, health);
  }

  changeCentre(isManual: boolean, health?: number): void {
    const previous = this.api;
    [this.api, this.other, this.otherHealth] = [this.other!, previous, health];
    this.lastChange = { from: previous.centre!, isManual };
    this.otherProbedAtS = -Infinity;
    this.recordProgress();
    previous.abortRequests();
    this.onChange();
  }

  private async probeOther(other: Api): Promise<number> {
    this.otherProbedAtS = readMonotonicClockS();
    const health = await fetchHealth(other);
    if (other === this.other) this.otherHealth = health;
    return health;
  }
}
