/** The page's layout, and the sign-in form. */

import type { ComponentType } from "preact";
import { useState } from "preact/hooks";
import { type Store, type Tab, TAB_TITLES } from "../store";
import { AlarmPanel } from "./Alarms";
import { Note, type ViewProps } from "./common";
import { ContingencyPanel } from "./Contingencies";
import { Diagram } from "./Diagram";
import { EventPanel } from "./Events";
import { AreaPanel, GridPanel } from "./Grid";
import { Banners, getStatus, Header } from "./Header";
import { HistoryPanel } from "./History";
import { Inspector } from "./Inspector";
import { MapView } from "./MapView";
import { OrderPanel } from "./Orders";
import { OverridePanel } from "./Overrides";
import { TelemetryPanel } from "./Telemetry";
import { WhatIfPanel } from "./WhatIf";

const PANELS: Record<Tab, ComponentType<ViewProps>> = {
  alarms: AlarmPanel,
  grid: GridPanel,
  telemetry: TelemetryPanel,
  areas: AreaPanel,
  events: EventPanel,
  overrides: OverridePanel,
  contingencies: ContingencyPanel,
  whatif: WhatIfPanel,
  orders: OrderPanel,
  history: HistoryPanel,
};

const WATERMARKS: Record<string, string> = {
  stale: "STALE",
  "no-telemetry": "NO TELEMETRY",
  history: "HISTORY",
  simulation: "SIMULATION",
};

function getBadge(store: Store, tab: Tab): { count: number | "?"; isUrgent?: boolean } {
  const { picture, alarms } = store;
  if (tab === "alarms") {
    const newCount = alarms.summary?.unacknowledgedCount ?? 0;
    return alarms.isStale
      ? { count: "?", isUrgent: true }
      : { count: newCount || alarms.summary!.count, isUrgent: newCount > 0 };
  }
  if (tab === "whatif") return { count: store.whatIfActions.length };
  if (!picture) return { count: 0 };
  const { header, summary } = picture;
  if (tab === "grid") {
    if (store.isBetweenSteps) return { count: "?" };
    const deadCount = summary.deEnergizedCountByArea.reduce((sum, count) => sum + count);
    return { count: picture.violations.count + summary.conflictBreakers.length + deadCount };
  }
  const [silentCount, staleCount] = [header.silent_gateway_count, store.staleAreas.length];
  if (tab === "telemetry") return { count: silentCount || picture.rejections.count, isUrgent: silentCount > 0 };
  return { count: tab === "areas" ? staleCount + store.silentAreas.length : 0, isUrgent: true };
}

function TabButton({ store, tab }: { store: Store; tab: Tab }) {
  const { count, isUrgent } = getBadge(store, tab);
  return (
    <button type="button" role="tab" aria-selected={tab === store.tab} onClick={() => store.update({ tab })}>
      {TAB_TITLES[tab]}
      {count !== 0 && <span class={isUrgent ? "count urgent" : "count"}>{Number(count) > 99 ? "99+" : count}</span>}
    </button>
  );
}

export function App({ store }: { store: Store }) {
  const { picture, selection, diagramSubstation, tab, model } = store;
  const Panel = PANELS[tab];
  const status = getStatus(store);
  // The map keeps the previous centre's last frame until the first version arrives.
  const watermark = !picture && store.centres.lastChange ? "NO DATA" : WATERMARKS[status];
  return (
    <div class="app" data-status={status}>
      <Header store={store} />
      <Banners store={store} />
      <main>
        <aside class="sidebar">
          <nav role="tablist">
            {(Object.keys(TAB_TITLES) as Tab[]).map((name) => (
              <TabButton store={store} tab={name} />
            ))}
          </nav>
          <div class="panel" role="tabpanel" key={tab}>
            {picture && <Panel store={store} picture={picture} />}
          </div>
        </aside>
        <div class="stage">
          <MapView store={store} />
          {picture && diagramSubstation !== undefined && (
            <Diagram store={store} picture={picture} substation={diagramSubstation} />
          )}
          {watermark && (
            <div class="watermark" aria-hidden="true">
              {watermark}
            </div>
          )}
        </div>
        {picture && selection && (
          <Inspector
            key={`${selection.kind} ${model.getId(selection)}`}
            store={store}
            picture={picture}
            element={selection}
          />
        )}
      </main>
    </div>
  );
}

export function Splash({ message }: { message: string }) {
  return (
    <div class="splash">
      <h1>gridtwin</h1>
      <p role="status">{message}</p>
    </div>
  );
}

export function SignIn({ error, onSubmit }: { error?: string; onSubmit(credential: string): void }) {
  const [credential, setCredential] = useState("");
  return (
    <form
      class="splash"
      onSubmit={(event) => {
        event.preventDefault();
        onSubmit(credential.trim());
      }}
    >
      <h1>gridtwin</h1>
      <p>Open your sign-in link, or paste your credential.</p>
      <input
        type="password"
        aria-label="Credential"
        autocomplete="off"
        required
        value={credential}
        onInput={(event) => setCredential(event.currentTarget.value)}
      />
      <button class="primary">Sign in</button>
      {error && <Note isError>{`Not signed in: ${error}.`}</Note>}
    </form>
  );
}
