/** Follows the whole grid on the API node that delivers, with a standby socket to each of the others. */

import { CurrencyClaim, type EncodedVersion, parseUpdate, readMonotonicClockS } from "./update";

const FAILOVER_TIMEOUT_S = 0.4;
const LAGGING_AGE_S = 1;
const TRIAL_DURATION_S = 0.5;
/** Trials of other nodes become rarer while updates keep lagging, because each adds to an overload. */
const MAX_TRIAL_INTERVAL_S = 8;
const REQUEST_INTERVAL_S = 1;
const CONNECT_TIMEOUT_MS = 5000;
const RECONNECT_DELAY_MS = 500;
const WATCHDOG_INTERVAL_MS = 100;
/** An active socket that is silent for this long is replaced, in case its path is gone. */
const SILENCE_TIMEOUT_S = 20;
const MAX_PENDING_REQUESTS = 64;
const CLOSE_UNAUTHENTICATED = 4401;

export interface LiveVersion {
  encoded: EncodedVersion;
  claim: CurrencyClaim;
  url: string;
}

interface Listener {
  onVersion(version: LiveVersion): void;
  /** The credential may be invalid; a browser does not reveal why a handshake failed. */
  onRefusal(): void;
  /** The cluster's data has been erased, so the version numbers that the page holds mean nothing. */
  onHistoryChange(): void;
}

class Connection {
  isActive = false;
  requestedAtS = 0;
  heardAtS = 0;
  private requestId = 0;
  private receivedVersion = 0;
  private readonly requestTimesS = new Map<number, number>();
  private readonly keyframes: Uint8Array[] = [];

  constructor(
    readonly url: string,
    readonly socket: WebSocket,
  ) {}

  get isOpen(): boolean {
    return this.socket.readyState === WebSocket.OPEN;
  }

  activate(minVersion: number, historyId?: string | null): void {
    this.isActive = true;
    this.heardAtS = readMonotonicClockS();
    this.sendRequest({ type: "subscribe", min_version: minVersion, history_id: historyId });
  }

  pause(): void {
    this.isActive = false;
    this.socket.send(JSON.stringify({ type: "pause" }));
  }

  acknowledge(): void {
    this.sendRequest({ type: "acknowledge", version: this.receivedVersion });
  }

  parse(buffer: ArrayBuffer): LiveVersion {
    const encoded = parseUpdate(buffer, this.keyframes);
    const { version, request_id, age_us } = encoded.header;
    this.receivedVersion = version;
    this.heardAtS = readMonotonicClockS();
    const requestedAtS = this.requestTimesS.get(request_id) ?? this.heardAtS - MAX_PENDING_REQUESTS;
    return { encoded, claim: new CurrencyClaim(requestedAtS, age_us / 1e6), url: this.url };
  }

  private sendRequest(message: object): void {
    this.requestedAtS = readMonotonicClockS();
    this.requestTimesS.set(++this.requestId, this.requestedAtS);
    this.requestTimesS.delete(this.requestId - MAX_PENDING_REQUESTS);
    this.socket.send(JSON.stringify({ ...message, request_id: this.requestId }));
  }
}

export class Subscription {
  private readonly connections: Connection[] = [];
  private readonly watchdog = setInterval(() => this.checkProgress(), WATCHDOG_INTERVAL_MS);
  private version = 0;
  private historyId?: string | null;
  private nextIndex = 0;
  private progressAtS = readMonotonicClockS();
  private trial: Connection | undefined;
  private trialStartedAtS = -Infinity;
  private trialIntervalS = TRIAL_DURATION_S;
  private isClosed = false;

  constructor(
    private readonly urls: string[],
    private readonly credential: string,
    private readonly listener: Listener,
  ) {
    urls.forEach((_, index) => this.connect(index));
  }

  close(): void {
    this.isClosed = true;
    clearInterval(this.watchdog);
    for (const connection of this.connections) connection.socket.close();
  }

  private get activeConnections(): Connection[] {
    return this.connections.filter((connection) => connection.isActive && connection.isOpen);
  }

  private connect(index: number): void {
    if (this.isClosed) return;
    const url = this.urls[index];
    const protocols = ["gridtwin", `credential.${this.credential}`];
    const socket = new WebSocket(`${url.replace(/^http/, "ws")}/v1/subscribe`, protocols);
    const connection = (this.connections[index] = new Connection(url, socket));
    const connectTimer = setTimeout(() => socket.close(), CONNECT_TIMEOUT_MS);
    let hasOpened = false;
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      hasOpened = true;
      clearTimeout(connectTimer);
      if (!this.activeConnections.length && (index === 0 || this.version > 0)) this.activateStandby();
    };
    socket.onmessage = (event) => this.receive(connection, event.data);
    socket.onclose = (event) => {
      clearTimeout(connectTimer);
      if (this.isClosed) return;
      if (!this.activeConnections.length) this.activateStandby();
      const isRefused = !hasOpened && !this.activeConnections.length;
      if (isRefused || event.code === CLOSE_UNAUTHENTICATED) this.listener.onRefusal();
      setTimeout(() => this.connect(index), RECONNECT_DELAY_MS * (0.5 + Math.random()));
    };
  }

  private receive(connection: Connection, buffer: ArrayBuffer): void {
    if (this.isClosed) return;
    const received = connection.parse(buffer);
    connection.acknowledge();
    const { history_id } = received.encoded.header;
    if ((this.historyId ??= history_id) !== history_id && history_id) return this.listener.onHistoryChange();
    if (received.encoded.header.version <= this.version) return;
    this.version = received.encoded.header.version;
    if (connection.isActive) this.keepConnection(connection, received.claim.getAgeS() >= LAGGING_AGE_S);
    this.listener.onVersion(received);
  }

  /** Pauses every other connection, except one on trial while `connection` delivers late. */
  private keepConnection(connection: Connection, isLagging: boolean): void {
    const nowS = (this.progressAtS = readMonotonicClockS());
    if (!isLagging) this.trialIntervalS = TRIAL_DURATION_S;
    if (!isLagging || nowS - this.trialStartedAtS >= TRIAL_DURATION_S) this.trial = undefined;
    for (const other of this.activeConnections) if (other !== connection && other !== this.trial) other.pause();
    if (isLagging && nowS - this.trialStartedAtS >= this.trialIntervalS) {
      this.trialStartedAtS = nowS;
      this.trialIntervalS = Math.min(2 * this.trialIntervalS, MAX_TRIAL_INTERVAL_S);
      this.trial = this.activateStandby();
    }
  }

  private activateStandby(): Connection | undefined {
    for (let offset = 0; offset < this.urls.length; offset++) {
      const index = (this.nextIndex + offset) % this.urls.length;
      if (this.connections[index].isOpen && !this.connections[index].isActive) {
        this.nextIndex = index + 1;
        this.connections[index].activate(this.version + 1, this.historyId);
        return this.connections[index];
      }
    }
    return undefined;
  }

  private checkProgress(): void {
    const nowS = readMonotonicClockS();
    if (nowS - this.progressAtS < FAILOVER_TIMEOUT_S) return;
    this.progressAtS = nowS;
    this.activateStandby();
    for (const connection of this.activeConnections) {
      if (nowS - connection.heardAtS > SILENCE_TIMEOUT_S) connection.socket.close();
      else if (nowS - connection.requestedAtS > REQUEST_INTERVAL_S) connection.acknowledge();
    }
  }
}
