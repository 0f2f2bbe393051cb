/** Which centre of a pair the page shows, and what may be missing there. */

import { Health } from "../data/centres";
import type { Store } from "../store";

const HEALTH_TEXTS = ["does not answer", "has no current estimate", "has lost its telemetry"];

export function CentreField({ store: { centres } }: { store: Store }) {
  const { api, other, otherHealth } = centres;
  if (!other) return null;
  return (
    <>
      <div class="field">
        <span>Centre</span>
        <output aria-label="Centre">{api.centre}</output>
      </div>
      {otherHealth === Health.current && (
        <button type="button" onClick={() => centres.changeCentre(true)}>{`Use ${other.centre}`}</button>
      )}
    </>
  );
}

/** The page's own centre may be gone, and then the page cannot be loaded from it again. */
function reopenAtCentre({ api, orders, whatIfActions, overrideDrafts }: Store): void {
  // The browser's storage does not follow the page to another origin.
  const hasDraft = orders.hasDraft || whatIfActions.length > 0 || overrideDrafts.size > 0;
  if (hasDraft && !confirm("What you are writing will be lost if you reload from the other centre. Reload?")) return;
  location.assign(`${api.preferredUrl}/#token=${api.session.credential}&${location.hash.slice(1)}`);
}

export function CentreBanners({ store }: { store: Store }) {
  const { centres, picture } = store;
  const { api, other, otherHealth, lastChange } = centres;
  const pair = picture?.mode.kind === "live" ? picture.header.pair : store.live?.encoded.header.pair;
  const dismiss = () => {
    centres.lastChange = undefined;
    store.update();
  };
  return (
    <>
      {lastChange && (
        <div class="banner history" role="alert">
          <strong>{`CHANGED TO CENTRE ${api.centre}`}</strong>
          <span>
            {lastChange.isManual ? "" : `Centre ${lastChange.from} gave no current estimate. `}
            {`Version numbers, alarms and what-ifs are now those of ${api.centre}.`}
          </span>
          {api.centre !== api.session.pair?.centre && (
            <button type="button" onClick={() => reopenAtCentre(store)}>{`Reload from ${api.centre}`}</button>
          )}
          <button type="button" onClick={dismiss}>
            Dismiss
          </button>
        </div>
      )}
      {pair?.overrides_may_be_outdated && (
        <div class="banner failure" role="alert">
          <strong>⚠ CREW REPORTS MAY BE OUTDATED</strong>
          <span>{`A report or suppression that was entered or withdrawn at centre ${pair.partner} may be missing here. Confirm it with the crew before you switch.`}</span>
        </div>
      )}
      {pair?.is_model_outdated && (
        <div class="banner failure" role="alert">
          <strong>⚠ MODEL OUTDATED</strong>
          <span>{`Centre ${pair.partner} has a newer grid model, which this centre has not activated yet.`}</span>
        </div>
      )}
      {other && otherHealth !== undefined && otherHealth < Health.current && (
        <div class="banner" role="status">
          <strong>NO BACKUP CENTRE</strong>
          <span>{`Centre ${other.centre} ${HEALTH_TEXTS[otherHealth]}.`}</span>
        </div>
      )}
    </>
  );
}
