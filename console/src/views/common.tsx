/** Small components and hooks that several views use. Names are always rendered as text nodes. */

import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import type { ElementRef } from "../data/model";
import { type Analog, type Breaker, Flag, Label, LABEL_NAMES, Position } from "../data/state";
import { formatCount, formatNumber, formatSigma, REASON_TEXTS, type Unit } from "../format";
import { MARKER_STYLES, type MarkerName, type MarkerStyle } from "../map/symbols";
import type { Picture, Store } from "../store";

export interface ViewProps {
  store: Store;
  picture: Picture;
}

export function Marker({ name, size = 14 }: { name: MarkerName; size?: number }) {
  return useMemo(() => drawMarker(name, size), [name, size]);
}

function drawMarker(name: MarkerName, size: number) {
  const { color, outline, isHollow, glyph }: MarkerStyle = MARKER_STYLES[name];
  return (
    <svg class="marker" width={size} height={size} viewBox="-1 -1 26 26" aria-hidden="true">
      <path d={outline} fill={isHollow ? "#fff" : color} stroke={color} stroke-width={isHollow ? 3.5 : 1} />
      {glyph && <path d={glyph} fill="none" stroke={isHollow ? color : "#fff"} stroke-width="2.4" />}
    </svg>
  );
}

const LABEL_MARKERS: MarkerName[] = ["unknownBus", "observedBus", "inferredBus"];

export function LabelBadge({ label, reason }: { label: number; reason?: number }) {
  return (
    <span
      class={`label ${LABEL_NAMES[label]}`}
      title={reason === undefined || label > Label.inferred ? undefined : REASON_TEXTS[reason]}
    >
      {label in LABEL_MARKERS && <Marker name={LABEL_MARKERS[label]} size={label === Label.unknown ? 13 : 10} />}
      {LABEL_NAMES[label]}
    </span>
  );
}

export function AnalogValue({ analog, unit, isLowerBound }: { analog: Analog; unit: Unit; isLowerBound?: boolean }) {
  if (analog.label === Label.unknown) return <span class="value unknown">?</span>;
  const prefix = `${analog.label === Label.before ? "was " : ""}${isLowerBound ? "at least " : ""}`;
  if (analog.label > Label.inferred) {
    return (
      <span class={`value ${LABEL_NAMES[analog.label]}`}>{`${prefix}${formatNumber(analog.value, unit)} ${unit}`}</span>
    );
  }
  return (
    <span class="value">
      {prefix + formatNumber(analog.value, unit, analog.sigma)}{" "}
      <small>{`± ${formatSigma(analog.sigma)} ${unit}`}</small>
    </span>
  );
}

export function describePosition(position: number): string {
  return position === Position.open ? "OPEN" : position === Position.closed ? "CLOSED" : "UNKNOWN";
}

/** A breaker, centred on the origin: filled if closed, hollow if open, dashed if inferred, a diamond if unknown. */
export function BreakerSymbol({ breaker, isDisconnector }: { breaker: Breaker; isDisconnector?: boolean }) {
  const isKnown = breaker.label !== Label.unknown;
  const badge = breaker.flags & Flag.conflict ? "conflict" : breaker.flags & Flag.override ? "override" : undefined;
  return (
    <g class={breaker.label === Label.simulated ? "breaker simulated" : "breaker"}>
      {isKnown ? (
        <rect
          x="-8"
          y="-8"
          width="16"
          height="16"
          rx={isDisconnector ? 8 : 0}
          class={breaker.position === Position.open ? "open" : "closed"}
        />
      ) : (
        <g transform="translate(-13 -13)">
          <Marker name="unknownBus" size={26} />
        </g>
      )}
      {breaker.label === Label.inferred && <rect x="-12" y="-12" width="24" height="24" class="inferred" />}
      {badge && (
        <g transform="translate(-23 -23)">
          <Marker name={badge} size={16} />
        </g>
      )}
    </g>
  );
}

/** A capturing handler. After the first click of a double click, another button may be under the pointer. */
export function ignoreRepeatedClick(event: MouseEvent): void {
  if (event.detail < 2 || !(event.target as Element).closest("button")) return;
  event.stopPropagation();
  event.preventDefault();
}

/** `isEditor` marks a section whose buttons add, move or remove the operator's work. */
export function Section(props: { title: string; count?: number; isEditor?: boolean; children: ComponentChildren }) {
  return (
    <section aria-label={props.title} onClickCapture={props.isEditor ? ignoreRepeatedClick : undefined}>
      <h3>
        {props.title}
        {props.count !== undefined && <span class="count">{formatCount(props.count)}</span>}
      </h3>
      {props.children}
    </section>
  );
}

export function Note({ children, isError }: { children: ComponentChildren; isError?: boolean }) {
  return (
    <p class={isError ? "note error" : "note"} role={isError ? "alert" : undefined}>
      {children}
    </p>
  );
}

/** Separates the ID that tells parallel circuits apart, which must stay visible when a name is shortened. */
export function splitName(name: string): [stem: string, idSuffix: string] {
  const idSuffix = / #\d+$/.exec(name)?.[0] ?? "";
  return [name.slice(0, name.length - idSuffix.length), idSuffix];
}

interface RowProps {
  store: Store;
  element?: ElementRef;
  icon?: ComponentChildren;
  title?: string;
  detail?: ComponentChildren;
  children?: ComponentChildren;
}

/** A list item that selects its element. */
export function Row({ store, element, icon, title, detail, children }: RowProps) {
  const isSelected = element && store.selection?.kind === element.kind && store.selection.index === element.index;
  const name = title ?? (element && store.model.getName(element));
  const [stem, idSuffix] = splitName(name ?? "");
  return (
    <button type="button" class={isSelected ? "row selected" : "row"} onClick={() => element && store.reveal(element)}>
      {icon}
      <span class="row-text">
        <span class="row-title" title={name}>
          <span>{stem}</span>
          {idSuffix}
        </span>
        <span class="row-detail">{detail}</span>
      </span>
      <span class="row-end">{children}</span>
    </button>
  );
}
