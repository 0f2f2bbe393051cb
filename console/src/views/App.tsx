/** The page's layout, and the sign-in form. */

import type { ComponentType } from "preact";
import { useState } from "preact/hooks";
import type { Store, Tab } from "../store";
import { AlarmPanel, AreaPanel } from "./Alarms";
import { Note, type ViewProps } from "./common";
import { Diagram } from "./Diagram";
import { EventPanel } from "./Events";
import { Banners, getStatus, Header } from "./Header";
import { HistoryPanel } from "./History";
import { Inspector } from "./Inspector";
import { MapView } from "./MapView";
import { OverridePanel } from "./Overrides";
import { TelemetryPanel } from "./Telemetry";
import { WhatIfPanel } from "./WhatIf";

const TABS: Record<Tab, { title: string; Panel: ComponentType<ViewProps> }> = {
  alarms: { title: "Alarms", Panel: AlarmPanel },
  events: { title: "Events", Panel: EventPanel },
  telemetry: { title: "Telemetry", Panel: TelemetryPanel },
  areas: { title: "Areas", Panel: AreaPanel },
  overrides: { title: "Overrides", Panel: OverridePanel },
  whatif: { title: "What-if", Panel: WhatIfPanel },
  history: { title: "History", Panel: HistoryPanel },
};

const WATERMARKS: Record<string, string> = { stale: "STALE", history: "HISTORY", simulation: "SIMULATION" };

export function App({ store }: { store: Store }) {
  const { picture, selection, diagramSubstation, tab } = store;
  const { Panel } = TABS[tab];
  const status = getStatus(store);
  const counts: Partial<Record<Tab, number>> = picture
    ? {
        alarms:
          picture.violations.count +
          picture.summary.conflictBreakers.length +
          picture.summary.deEnergizedCountByArea.filter(Boolean).length,
        telemetry: picture.rejections.count,
        areas: picture.mode.kind === "live" ? picture.header.stale_areas.length : 0,
      }
    : {};
  return (
    <div class="app" data-status={status}>
      <Header store={store} />
      <Banners store={store} />
      <main>
        <aside class="sidebar">
          <nav role="tablist">
            {(Object.keys(TABS) as Tab[]).map((name) => (
              <button type="button" role="tab" aria-selected={name === tab} onClick={() => store.update({ tab: name })}>
                {TABS[name].title}
                {counts[name] ? <span class="count">{counts[name] > 99 ? "99+" : counts[name]}</span> : null}
              </button>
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
          {status in WATERMARKS && (
            <div class="watermark" aria-hidden="true">
              {WATERMARKS[status]}
            </div>
          )}
        </div>
        {picture && selection && (
          <Inspector key={`${selection.kind} ${selection.index}`} store={store} picture={picture} element={selection} />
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
