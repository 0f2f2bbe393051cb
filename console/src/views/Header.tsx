/** The bar and banners that say whether to trust the screen. */

import { addElementNames, hasChangeWarning } from "../data/serverTexts";
import { getJobPath, type Simulation } from "../data/simulation";
import { STALE_AFTER_S } from "../data/update";
import { formatClock, formatCount, formatDateTime, formatDuration } from "../format";
import type { Store } from "../store";
import { CentreBanners, CentreField } from "./Centres";
import { ignoreRepeatedClick, type ViewProps } from "./common";
import { LoadError, useJobWarnings } from "./loading";
import { Search } from "./Search";

const MAX_NAMED_AREAS = 12;

export function getStatus(store: Store): keyof typeof STATUS_TEXTS {
  const kind = store.picture?.mode.kind ?? "connecting";
  return store.isStale ? "stale" : kind === "live" && store.isTelemetryLost ? "no-telemetry" : kind;
}

const STATUS_TEXTS = {
  connecting: "○ NO DATA",
  live: "● LIVE",
  stale: "⚠ STALE",
  "no-telemetry": "⚠ NO TELEMETRY",
  history: "◀◀ HISTORY",
  simulation: "◆ SIMULATION",
};

function Field({ name, value, isAbnormal }: { name: string; value: string; isAbnormal?: boolean }) {
  return (
    <div class={isAbnormal ? "field abnormal" : "field"}>
      <span>{name}</span>
      <output aria-label={name} aria-live="off">
        {value}
      </output>
    </div>
  );
}

export function Header({ store }: { store: Store }) {
  const { picture, model, api } = store;
  const status = getStatus(store);
  const staleCount = store.isStale ? model.areaCount : store.staleAreas.length;
  const silentCount = store.silentAreas.length;
  const [areaCount, areaState] = staleCount
    ? [staleCount, "stale"]
    : silentCount
      ? [silentCount, "silent"]
      : [model.areaCount, "current"];
  const gatewayCount = formatCount(model.document.gateway_ids.length);
  const silentGatewayCount = picture?.header.silent_gateway_count ?? 0;
  const asOfMs = (picture?.header.as_of_us ?? 0) / 1000;
  return (
    <header>
      <h1>gridtwin</h1>
      <output class="status" aria-label="Status">
        {STATUS_TEXTS[status]}
      </output>
      <CentreField store={store} />
      {picture && <Field name="Version" value={String(picture.header.version)} />}
      {picture?.mode.kind === "live" && (
        <>
          <Field name="As of" value={`${formatClock(asOfMs, 1)} UTC`} />
          <Field name="Age" value={formatDuration(store.ageS)} isAbnormal={store.isStale} />
          <Field
            name="Areas"
            value={`${areaCount} of ${model.areaCount} ${areaState}`}
            isAbnormal={areaState !== "current"}
          />
          <Field
            name="Silent gateways"
            value={store.isStale ? "?" : `${formatCount(silentGatewayCount)} of ${gatewayCount}`}
            isAbnormal={store.isStale || silentGatewayCount > 0}
          />
        </>
      )}
      {picture && picture.mode.kind !== "live" && <Field name="As of" value={formatDateTime(asOfMs, 1)} />}
      {picture?.mode.kind !== "live" && silentGatewayCount > 0 && (
        <Field name="Silent gateways" value={`${formatCount(silentGatewayCount)} of ${gatewayCount}`} isAbnormal />
      )}
      <Search store={store} />
      <div class="field user">
        <span>{api.session.role}</span>
        <span title={api.session.name}>{api.session.name}</span>
      </div>
      <button type="button" onClick={() => store.signOut()}>
        Sign out
      </button>
    </header>
  );
}

function AreaBanner(props: { store: Store; areas: number[]; state: string; suffix: string; text: string }) {
  const { store, areas, state, suffix, text } = props;
  if (!areas.length) return null;
  const names = areas.slice(0, MAX_NAMED_AREAS).join(", ") + (areas.length > MAX_NAMED_AREAS ? ", …" : "");
  return (
    <div class="banner partly-stale" role="alert">
      <strong>{`⚠ ${areas.length} ${state} ${areas.length > 1 ? "AREAS" : "AREA"}${suffix}`}</strong>
      <span>{`Area ${names}: ${text}`}</span>
      <button type="button" onClick={() => store.update({ tab: "areas" })}>
        Show areas
      </button>
    </div>
  );
}

/** What has happened since a what-if's version, which keeps changing while its result is on the screen. */
function SimulationWarnings({ store, simulation: { job, model } }: { store: Store; simulation: Simulation }) {
  const loaded = useJobWarnings(store, getJobPath(job.id));
  const warnings = loaded.value ?? job.warnings;
  const text = warnings.map((warning) => addElementNames(model, warning)).join(" ");
  return (
    <div class={hasChangeWarning(warnings) ? "banner failure" : "banner"} role="status">
      <span>{text || "No breaker is known to have operated since the version."}</span>
      <LoadError loaded={loaded} subject="This check" />
    </div>
  );
}

function ModeBanner({ store, picture: { mode, header } }: ViewProps) {
  if (mode.kind === "live") return null;
  const asOf = formatDateTime(header.as_of_us / 1000);
  const knowledge = store.isPublished
    ? `as operators saw it in version ${header.version}`
    : `revised with what was known at version ${header.version}`;
  return (
    <div class={`banner ${mode.kind}`} role="status">
      <strong>{mode.kind === "history" ? "HISTORY, NOT LIVE" : "SIMULATION, NOT LIVE"}</strong>
      <span>
        {mode.kind === "history"
          ? `The grid at ${asOf}, ${knowledge}.`
          : `A what-if on version ${header.version} of ${asOf}. Green is simulated; “was” marks a value from before the actions.`}
      </span>
      <button type="button" onClick={() => store.showLive()}>
        Return to live
      </button>
    </div>
  );
}

function AlertBanner({ title, text }: { title: string; text: string }) {
  return (
    <div class="banner stale" role="alert">
      <strong>{`⚠ ${title}`}</strong>
      <span>{text}</span>
    </div>
  );
}

/** What the version lacks. A past view has the banners that the version had when it was shown. */
function TrustBanners({ store, picture: { mode, header } }: ViewProps) {
  const [asOfMs, isLive] = [header.as_of_us / 1000, mode.kind === "live"];
  const asOf = formatDateTime(asOfMs);
  if (store.isStale) {
    const text = `This picture cannot be confirmed as current. It shows ${asOf}. Do not switch on it.`;
    return <AlertBanner title="STALE" text={text} />;
  }
  const requestedTimeMs = (mode.kind === "history" && mode.requestedTimeMs) || asOfMs;
  const ageS = (requestedTimeMs - asOfMs) / 1000;
  const suffix = isLive ? "" : " THEN";
  return (
    <>
      {ageS > STALE_AFTER_S && (
        <AlertBanner
          title={store.isPublished ? "STALE THEN" : "NOT YET KNOWN"}
          text={`This is not the grid at ${formatDateTime(requestedTimeMs)}: version ${header.version} ends ${formatDuration(ageS)} earlier.`}
        />
      )}
      <AreaBanner store={store} areas={store.staleAreas} state="STALE" suffix={suffix} text="no current estimate." />
      {store.isTelemetryLost ? (
        <AlertBanner
          title={`NO TELEMETRY${suffix}`}
          text={`${store.silentAreas.length} of ${store.model.areaCount} areas ${isLive ? "have" : "had"} lost their telemetry. What is unknown may be live or dead, open or closed.`}
        />
      ) : (
        <AreaBanner
          store={store}
          areas={store.silentAreas}
          state="SILENT"
          suffix={suffix}
          text="most gateways are silent, or no voltage is known."
        />
      )}
    </>
  );
}

function DraftBanners({ store }: { store: Store }) {
  return [...store.overrideDrafts].map(
    ([key, { description, element, isShown }]) =>
      !isShown && (
        <div key={key} class="banner" role="status">
          <span>{`Your ${description} has not been logged. Its text is kept.`}</span>
          {element && (
            <button
              type="button"
              onClick={() => {
                store.showLive();
                store.reveal(element);
              }}
            >
              Continue
            </button>
          )}
          <button type="button" onClick={() => store.overrideDrafts.delete(key) && store.update()}>
            Discard
          </button>
        </div>
      ),
  );
}

function ReplacedOrderBanners({ store }: { store: Store }) {
  return store.orders.replacedDrafts.map((draft) => {
    const { title, steps } = draft.order;
    const restore = () => {
      store.orders.restoreDraft(draft);
      store.update({ tab: "orders" });
    };
    return (
      <div class="banner" role="status" onClickCapture={ignoreRepeatedClick}>
        <span>{`A link has replaced your order${title && ` “${title}”`} of ${steps.length} ${steps.length === 1 ? "step" : "steps"}. It is kept.`}</span>
        <button type="button" onClick={restore}>
          Return to my order
        </button>
        <button type="button" onClick={() => store.orders.discardDraft(draft)}>
          Discard
        </button>
      </div>
    );
  });
}

export function Banners({ store }: { store: Store }) {
  return (
    <div class="banners">
      {store.picture && <ModeBanner store={store} picture={store.picture} />}
      {store.picture && <TrustBanners store={store} picture={store.picture} />}
      <CentreBanners store={store} />
      <DraftBanners store={store} />
      <ReplacedOrderBanners store={store} />
      {store.picture?.mode.kind === "simulation" && (
        <SimulationWarnings store={store} simulation={store.picture.mode.simulation} />
      )}
      {store.loading && (
        <div class="banner" role="status">
          <span>{`${store.loading}…`}</span>
          <button type="button" onClick={() => store.stopLoading()}>
            Stop waiting
          </button>
        </div>
      )}
      {store.isSigningOut && (
        <div class="banner" role="status">
          Signing out…
        </div>
      )}
      {store.error && (
        <div class="banner failure" role="alert">
          <span>{store.error}</span>
          {store.retryLoad && (
            <button type="button" onClick={store.retryLoad}>
              Try again
            </button>
          )}
          <button type="button" onClick={() => store.update({ error: undefined })}>
            Dismiss
          </button>
        </div>
      )}
    </div>
  );
}
