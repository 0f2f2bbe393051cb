/** Signs in, loads the model, subscribes, and renders on every change and on the page's own timer. */

import { render } from "preact";
import { ApiError, openSession } from "./data/api";
import { Centres } from "./data/centres";
import { Decoder } from "./data/decoder";
import { GridModel, type ModelDocument } from "./data/model";
import { type LiveVersion, Subscription } from "./data/subscription";
import { preserveFocus } from "./focus";
import { followLink, takeCredential, updateLink } from "./link";
import { MapRenderer } from "./map/renderer";
import { Store } from "./store";
import { App, SignIn, Splash } from "./views/App";
import { getStatus } from "./views/Header";

/** Without any other cause, the page renders this often, so that ages advance and the stale banner appears. */
const TICK_INTERVAL_MS = 300;
const RETRY_DELAY_MS = 1000;
const CENTRE_CHECK_INTERVAL_MS = 200;

const root = document.getElementById("root")!;
// Both threads start while the model is loading.
const decoder = new Decoder();
const mapRenderer = new MapRenderer();
let centreTimer = 0;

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

function isUsable({ claim, encoded: { header } }: LiveVersion, areaCount: number): boolean {
  const hasTelemetry = 2 * header.silent_areas.length <= areaCount;
  return hasTelemetry && claim.getRemainingS() > 0 && header.stale_areas.length < areaCount;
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

function runConsole(centres: Centres, model: GridModel): void {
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
    clearInterval(centreTimer);
    listeners.abort();
    subscription.close();
    store.close();
    showSignIn(error);
  };
  const store = new Store(centres, model, decoder, mapRenderer, scheduleRender, () => endSession());
  const listeners = new AbortController();
  const timer = setInterval(() => performance.now() - renderedAtMs > TICK_INTERVAL_MS && store.update(), 100);
  document.addEventListener("visibilitychange", () => store.update(), listeners);
  addEventListener(
    "hashchange",
    () => (/[#&]token=/.test(location.hash) ? location.reload() : followLink(store)),
    listeners,
  );
  const subscribe = ({ api } = centres): Subscription =>
    new Subscription(api.urls, api.session.credential, {
      onVersion: (version) => {
        if (isUsable(version, store.model.areaCount)) centres.recordProgress();
        store.receive(version);
      },
      onHistoryChange: () => {
        subscription.close();
        if (api.urls.includes(location.origin)) location.replace(location.pathname);
        else centres.onChange();
      },
      onRefusal: () =>
        api.getJson("/v1/session").catch((error: ApiError) => {
          if (error.status === 401 && isRunning) endSession(error.message);
        }),
    });
  let subscription = subscribe();
  centres.onChange = () => {
    if (!isRunning) return;
    subscription.close();
    store.adoptCentre();
    subscription = subscribe();
    void store.alarms.follow();
  };
  followLink(store);
  void store.alarms.follow();
}

async function start(credential?: string): Promise<void> {
  try {
    const centres = new Centres(await retryWhileUnavailable("Signing in", () => openSession(credential)));
    if (centres.other) centreTimer = window.setInterval(() => centres.check(), CENTRE_CHECK_INTERVAL_MS);
    const fetchModel = () => centres.api.getJson<ModelDocument>("/v1/model");
    runConsole(centres, new GridModel(await retryWhileUnavailable("Loading the grid", fetchModel)));
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    showSignIn(credential || error.status !== 401 ? error.message : undefined);
  }
}

void start(takeCredential());
