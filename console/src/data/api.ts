/** HTTP requests to the API nodes, and the session. */

const REQUEST_TIMEOUT_MS = 30_000;
/** A request that is unanswered for this long is also sent to the next node. */
const HEDGE_DELAY_MS = 2000;

export interface Session {
  name: string;
  role: "viewer" | "operator" | "administrator";
  credential: string;
  api_urls: string[];
  pair?: { centre: string; partner: string; partner_urls: string[] };
}

export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }

  get isRetryable(): boolean {
    return this.status === 0 || this.status === 429 || this.status >= 502;
  }
}

type Query = Record<string, string | number | boolean | undefined>;

/** Returns the whole body, so that a node that hangs in the middle of it counts as not having answered. */
async function fetchBody(url: string, init: RequestInit): Promise<ArrayBuffer> {
  let response: Response, body: ArrayBuffer;
  try {
    response = await fetch(url, init);
    body = await response.arrayBuffer();
  } catch {
    throw new ApiError(0, "The server did not answer.");
  }
  if (response.ok) return body;
  let message = `HTTP status ${response.status}`;
  try {
    message = parseJson<{ error: { message: string } }>(body).error.message;
  } catch {
    // A proxy's error page has no message to show.
  }
  throw new ApiError(response.status, message);
}

function parseJson<T>(body: ArrayBuffer): T {
  return JSON.parse(new TextDecoder().decode(body));
}

/** Signs in with `credential`, or resumes the session of the cookie. */
export async function openSession(credential?: string): Promise<Session> {
  const headers = { Authorization: `Bearer ${encodeURIComponent(credential ?? "")}` };
  return parseJson(await fetchBody("/v1/session", credential ? { method: "POST", headers } : {}));
}

/** The API nodes of one centre. */
export class Api {
  preferredUrl: string;
  private abortion = new AbortController();

  constructor(
    readonly session: Session,
    readonly urls: string[],
    /** Undefined for a cluster without a partner. */
    readonly centre?: string,
  ) {
    this.preferredUrl = urls[0];
  }

  abortRequests(): void {
    this.abortion.abort();
    this.abortion = new AbortController();
  }

  askEveryNode<T>(path: string, timeoutMs: number): Promise<T>[] {
    const headers = { Authorization: `Bearer ${this.session.credential}` };
    const init = { headers, signal: AbortSignal.timeout(timeoutMs) };
    return this.urls.map(async (url) => parseJson<T>(await fetchBody(url + path, init)));
  }

  async getJson<T>(path: string, query: Query = {}): Promise<T> {
    return parseJson(await this.request("GET", path, query));
  }

  async sendJson<T>(method: string, path: string, body?: unknown): Promise<T> {
    return parseJson(await this.request(method, path, {}, body));
  }

  /** Sends an idempotent request to the preferred node, and to the next ones if it fails or is slow. */
  request(method: string, path: string, query: Query = {}, body?: unknown): Promise<ArrayBuffer> {
    const pairs = Object.entries(query).flatMap(([name, value]) => (value === undefined ? [] : [[name, `${value}`]]));
    const target = pairs.length ? `${path}?${new URLSearchParams(pairs)}` : path;
    const urls = [this.preferredUrl, ...this.urls.filter((url) => url !== this.preferredUrl)];
    const controller = new AbortController();
    const init: RequestInit = {
      method,
      headers: { Authorization: `Bearer ${this.session.credential}`, "Content-Type": "application/json" },
      body: body === undefined ? undefined : JSON.stringify(body),
      signal: controller.signal,
    };
    this.abortion.signal.addEventListener("abort", () => controller.abort(), { signal: controller.signal });
    let hedgeTimer = 0;
    const timeoutTimer = setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MS);
    return new Promise<ArrayBuffer>((resolve, reject) => {
      let pendingCount = 0;
      const sendToNextNode = () => {
        clearTimeout(hedgeTimer);
        if (!urls.length) return;
        pendingCount++;
        hedgeTimer = window.setTimeout(sendToNextNode, HEDGE_DELAY_MS);
        fetchBody(urls.shift() + target, init).then(resolve, (error: ApiError) => {
          pendingCount--;
          if (!error.isRetryable || controller.signal.aborted || (!urls.length && !pendingCount)) reject(error);
          else sendToNextNode();
        });
      };
      sendToNextNode();
    }).finally(() => {
      clearTimeout(hedgeTimer);
      clearTimeout(timeoutTimer);
      controller.abort();
    });
  }
}
