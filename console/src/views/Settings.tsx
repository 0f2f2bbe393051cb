/** The settings of the selected element, and the settings whose reports other readings contradict. */

import type { ElementRef } from "../data/model";
import { selectSettings, type Setting, SettingKind } from "../data/settings";
import { Flag, Label, LABEL_NAMES } from "../data/state";
import { formatSigma } from "../format";
import { LabelBadge, Marker, Row, Section, type ViewProps } from "./common";
import { List } from "./lists";

const INITIAL_CONFLICT_COUNT = 8;

function formatSetting(kind: number, value: number): string {
  if (kind === SettingKind.generatorStatus) return value ? "online" : "offline";
  return String(Number(value.toPrecision(4))).replace("-", "−");
}

function SettingValue({ setting: { kind, value, sigma, label } }: { setting: Setting }) {
  if (label === Label.unknown) return <span class="value unknown">?</span>;
  return (
    <span class="value">
      {formatSetting(kind, value)} {sigma > 0 && <small>{`± ${formatSigma(sigma)}`}</small>}
    </span>
  );
}

function describeReport({ title, kind, reportedValue }: Setting): string {
  return `${title} is reported as ${reportedValue === undefined ? "another value" : formatSetting(kind, reportedValue)}`;
}

export function SettingSection({ store, picture, element }: ViewProps & { element: ElementRef }) {
  const settings = selectSettings(
    store.model,
    picture.settings,
    ({ kind, index }) => kind === element.kind && index === element.index,
  );
  if (!settings.length) return null;
  return (
    <Section title={picture.stepCount ? "Settings before the actions" : "Settings"}>
      <table class="values">
        <tbody>
          {settings.map((setting) => (
            <tr>
              <th>{setting.title}</th>
              <td>
                <SettingValue setting={setting} />
              </td>
              <td>
                <LabelBadge label={setting.label} reason={setting.reason} />
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {settings
        .filter(({ flags }) => flags & Flag.conflict)
        .map((setting) => (
          <p class="callout warning">{`${describeReport(setting)}, which other readings CONTRADICT.`}</p>
        ))}
    </Section>
  );
}

export function SettingConflictSection({ store, picture }: ViewProps) {
  const settings = selectSettings(store.model, picture.settings, (_, flags) => (flags & Flag.conflict) !== 0);
  if (!settings.length) return null;
  return (
    <Section title="Contradicted settings" count={settings.length}>
      <List items={settings} limit={INITIAL_CONFLICT_COUNT}>
        {(setting) => (
          <Row
            store={store}
            element={setting.element}
            icon={<Marker name="conflict" size={16} />}
            detail={describeReport(setting)}
          >
            <SettingValue setting={setting} />
            <small>{LABEL_NAMES[setting.label]}</small>
          </Row>
        )}
      </List>
    </Section>
  );
}
