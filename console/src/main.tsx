/** Signs in, loads the model, subscribes, and renders on every change and on the page's own timer. */

import { render } from "preact";
import { Api, ApiError, openSession } from "./data/api";
import { Decoder } from "./data/decoder";
import { GridModel, type ModelDocument } from "./data/model";
import { Subscription } from "./data/subscription";
import { preserveFocus } from "./focus";
import { followLink, takeCredential, updateLink } from "./link";
import { MapRenderer } from "./map/renderer";
import { Store } from "./store";
import { App, SignIn, Splash } from "./views/App";
import { getStatus } from "./views/Header";

/** Without any other cause, the page renders this often, so that ages advance and the stale banner appears. */
const TICK_INTERVAL_MS = 300;
const RETRY_DELAY_MS = 1000;

const root = document.getElementById("root")!;
// Both threads start while the model is loading.
const decoder = new Decoder();
const mapRenderer = new MapRenderer();

async function retryWhileUnavailable<T>(description: string, request: () => Promise<T>): Promise<T> {
  render(<Splash message={`${description}…`} />, root);
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!(error instanceof ApiError && error.isRetryable)) throw error;
      render(<Splash message={`${description}: ${error.message} Retrying…`} />, root);
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

function reloadPage(): void {
  location.reload();
}

function showSignIn(error?: string): void {
  document.title = "gridtwin";
  addEventListener("hashchange", reloadPage);
  // A reload starts both threads afresh.
  const signIn = (credential: string) =>
    openSession(credential).then(
      () => location.reload(),
      (failure: Error) => showSignIn(failure.message),
    );
  render(<SignIn error={error} onSubmit={signIn} />, root);
}

function runConsole(api: Api, model: GridModel): void {
  let [isRunning, isRenderScheduled, renderedAtMs] = [true, false, 0];
  const renderApp = () => {
    isRenderScheduled = false;
    if (!isRunning) return;
    renderedAtMs = performance.now();
    updateLink(store);
    preserveFocus(() => render(<App store={store} />, root));
    const status = getStatus(store);
    const title = status === "live" ? "gridtwin" : `${status.toUpperCase().replace("-", " ")} · gridtwin`;
    if (document.title !== title) document.title = title;
  };
  const scheduleRender = () => {
    if (!isRenderScheduled) queueMicrotask(renderApp);
    isRenderScheduled = true;
  };
  const endSession = (error?: string) => {
    isRunning = false;
    clearInterval(timer);
    listeners.abort();
    subscription.close();
    store.close();
    showSignIn(error);
  };
  const store = new Store(api, model, decoder, mapRenderer, scheduleRender, () => endSession());
  const listeners = new AbortController();
  const timer = setInterval(() => performance.now() - renderedAtMs > TICK_INTERVAL_MS && store.update(), 100);
  document.addEventListener("visibilitychange", () => store.update(), listeners);
  addEventListener(
    "hashchange",
    () => (/[#&]token=/.test(location.hash) ? location.reload() : followLink(store)),
    listeners,
  );
  const subscription = new Subscription(api.urls, api.session.credential, {
    onVersion: (version) => store.receive(version),
    onHistoryChange: () => {
      subscription.close();
      location.replace(location.pathname);
    },
    onRefusal: () =>
      api.getJson("/v1/session").catch((error: ApiError) => {
        if (error.status === 401 && isRunning) endSession(error.message);
      }),
  });
  followLink(store);
  void store.alarms.follow();
}

async function start(credential?: string): Promise<void> {
  try {
    const api = new Api(await retryWhileUnavailable("Signing in", () => openSession(credential)));
    const document = await retryWhileUnavailable("Loading the grid", () => api.getJson<ModelDocument>("/v1/model"));
    runConsole(api, new GridModel(document));
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    showSignIn(credential || error.status !== 401 ? error.message : undefined);
  }
}

void start(takeCredential());
