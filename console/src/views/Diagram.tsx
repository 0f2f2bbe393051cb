/** A substation's one-line diagram. */

import type { ComponentChildren } from "preact";
import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { isUnsensedEndOpen } from "../data/endStatuses";
import { isBranchOverloaded } from "../data/loadings";
import { BranchKind, type ElementRef, SwitchKind } from "../data/model";
import {
  type Analog,
  BranchColumn,
  BusColumn,
  Flag,
  getAnalog,
  Label,
  LABEL_NAMES,
  Position,
  REASON_ASSUMED,
} from "../data/state";
import { formatNumber, formatSigma, type Unit } from "../format";
import { BreakerSymbol, describePosition, Marker, splitName, type ViewProps } from "./common";
import { BREAKER_OFFSET, FEEDER_LENGTH, layOutSubstation } from "./diagramLayout";
import type { Bay, LevelLayout, Wiring } from "./switchgearLayout";

const MAX_NAME_LENGTH = 19;
/** A diagram opens at least at this scale, at which its text has 11 px. */
const READABLE_SCALE = 0.96;
const MAX_FITTED_SCALE = 1.35;
const MAX_SCALE = 3;
const ZOOM_FACTOR = 1.4;
/** Indexed by label. */
const LABEL_PREFIXES = ["", "●", "○", "◆", "was"];

function shortenName(name: string): string {
  return name.length > MAX_NAME_LENGTH ? `${name.slice(0, 7)}…${name.slice(8 - MAX_NAME_LENGTH)}` : name;
}

function ValueText({
  analog,
  unit,
  x,
  y,
  isAlarm,
}: {
  analog: Analog;
  unit: Unit;
  x: number;
  y: number;
  isAlarm?: boolean;
}) {
  const isUnknown = analog.label === Label.unknown;
  const sigma = analog.label === Label.simulated ? 0 : analog.sigma;
  const parts = [
    LABEL_PREFIXES[analog.label],
    formatNumber(analog.value, unit, sigma),
    sigma > 0 && `±${formatSigma(sigma)}`,
    unit,
    analog.flags & Flag.critical && "†",
  ];
  const text = isUnknown ? `? ${unit}` : parts.filter(Boolean).join(" ");
  return (
    <text
      x={x}
      y={y}
      class={isUnknown ? "unknown" : isAlarm && analog.label !== Label.before ? "alarm" : LABEL_NAMES[analog.label]}
    >
      {isAlarm ? `${text} !` : text}
    </text>
  );
}

interface TargetProps extends ViewProps {
  element: ElementRef;
  description?: string;
  /** By the Tab key. */
  isSkipped?: boolean;
  children: ComponentChildren;
}

function Target(props: TargetProps) {
  const { store, element } = props;
  const isSelected = store.selection?.kind === element.kind && store.selection.index === element.index;
  const select = () => store.update({ selection: element });
  const name = [store.model.getName(element), props.description].filter(Boolean).join(": ");
  return (
    <g
      class={isSelected ? "target selected" : "target"}
      role="button"
      tabindex={props.isSkipped ? -1 : 0}
      aria-label={name}
      onClick={select}
      onKeyDown={(event) => {
        if (event.key !== "Enter" && event.key !== " ") return;
        event.preventDefault();
        select();
      }}
    >
      <title>{name}</title>
      {props.children}
    </g>
  );
}

function Conductor({ branch, path, ...view }: ViewProps & { branch: number; path: string }) {
  const { state } = view.picture;
  const [from, to] = [BranchColumn.pFrom, BranchColumn.pTo].map((column) => getAnalog(state.branches, branch, column));
  const { model, ageS } = view.store;
  const isOverloaded = isBranchOverloaded(state, model.geometry, branch);
  const ends = [2 * branch, 2 * branch + 1];
  const isTripped = ends.every((end) => view.picture.openedEnds.has(end));
  const isDead = ends.every((end) => state.isDeEnergized(model.geometry.endBus[end]));
  const hasUnknownBreaker = model.listBranchBreakers(branch).some((breaker) => !state.isBreakerKnown(breaker, ageS));
  const isUnknown =
    (hasUnknownBreaker && !isOverloaded) || (from.label === Label.unknown && to.label === Label.unknown);
  const appearance = isTripped
    ? "dead simulated"
    : isDead
      ? "dead"
      : isUnknown
        ? "unknown"
        : isOverloaded
          ? "alarm"
          : "";
  const description = isTripped ? "out of service, simulated" : isDead ? "de-energized" : undefined;
  return (
    <Target {...view} element={{ kind: "branch", index: branch }} description={description}>
      <path d={path} class="halo" />
      <path d={path} class={`conductor ${appearance}`} />
      {(isTripped || isDead) && <path d={path} class="conductor hollow" />}
    </Target>
  );
}

function NodeWiring({ wiring: { bus, lines, junctions }, ...view }: ViewProps & { wiring: Wiring }) {
  const { state } = view.picture;
  const appearance = state.isDeEnergized(bus) ? "dead" : state.energized.label[bus] === Label.unknown ? "unknown" : "";
  const path = lines.map((line) => `M${line.map(({ x, y }) => `${x} ${y}`).join("L")}`).join("");
  const description = { dead: "de-energized", unknown: "may be energized", "": "energized" }[appearance];
  return (
    <Target {...view} element={{ kind: "bus", index: bus }} description={description} isSkipped>
      <path d={path} class="halo" />
      <path d={path} class={`conductor ${appearance}`} />
      {appearance === "dead" && <path d={path} class="conductor hollow" />}
      {junctions.map(({ x, y }) => (
        <circle cx={x} cy={y} r={view.store.model.geometry.isBusbar[bus] ? 6.5 : 4} class={`busbar ${appearance}`} />
      ))}
    </Target>
  );
}

/** The position of the branch end `end`. An end without a breaker has a symbol only while it is open. */
function EndSymbol({ end, ...view }: ViewProps & { end: number }) {
  const { store, picture } = view;
  const { model } = store;
  const index = model.geometry.endBreaker[end];
  if (index < 0) {
    const isOpen = picture.openedEnds.has(end) || isUnsensedEndOpen(picture.state, model.geometry, end);
    return isOpen && <path d="M-7 -5h14M-7 5h14" class="conductor" />;
  }
  const [breaker, element] = [picture.state.getBreaker(index, store.ageS), { kind: "breaker", index } as const];
  const isNormallyClosed = model.geometry.isEndClosedInModel[end] && model.geometry.isEndClosedInModel[end ^ 1];
  const assumption = breaker.reason === REASON_ASSUMED && (isNormallyClosed ? "closed" : "open");
  const position = `${describePosition(breaker.position)}, ${assumption ? `assumed ${assumption}` : LABEL_NAMES[breaker.label]}`;
  return (
    <Target {...view} element={element} description={`${model.getKindName(element).toLowerCase()} ${position}`}>
      <rect x="-10" y="-10" width="20" height="20" class="halo" />
      <BreakerSymbol breaker={breaker} isDisconnector={model.getSwitchKind(end >> 1) === SwitchKind.disconnector} />
      {assumption && (
        <text x="13" y="4" class="unknown">
          {assumption === "closed" ? "NC" : "NO"}
        </text>
      )}
    </Target>
  );
}

function SwitchSymbol({ branch, x, y, ...view }: ViewProps & LevelLayout["switches"][number]) {
  const ends = [2 * branch, 2 * branch + 1].filter((end) => view.store.model.geometry.endBreaker[end] >= 0);
  const isSelected = view.store.selection?.kind === "branch" && view.store.selection.index === branch;
  return (
    <g transform={`translate(${x} ${y})`} class={isSelected ? "target selected" : undefined}>
      {isSelected && <rect x="-10" y="-10" width="20" height="20" class="halo" />}
      {ends.map((end, rank) => (
        <g transform={`translate(0 ${17 * rank - 8.5 * (ends.length - 1)})`}>
          <EndSymbol {...view} end={end} />
        </g>
      ))}
    </g>
  );
}

function BusbarSymbol({
  bus,
  x,
  y,
  width,
  isLast,
  ...view
}: ViewProps & LevelLayout["busbars"][number] & { isLast: boolean }) {
  const { model } = view.store;
  const { state } = view.picture;
  const voltage = getAnalog(state.buses, bus, BusColumn.voltage);
  const isDead = state.isDeEnergized(bus);
  const isAlarm =
    !isDead && (voltage.value < model.geometry.minVoltage[bus] || voltage.value > model.geometry.maxVoltage[bus]);
  const appearance = isDead ? "dead" : voltage.label === Label.unknown ? "unknown" : isAlarm ? "alarm" : "";
  const labelX = x - 12;
  const baseKv = model.document.buses.base_kv[bus];
  return (
    <Target {...view} element={{ kind: "bus", index: bus }}>
      <path d={`M${x} ${y}h${width}`} class="halo" />
      <rect x={x} y={y - 3} width={width} height="6" class={`busbar ${appearance}`} />
      <g text-anchor="end">
        <text x={labelX} y={y - 12} class="name">
          {shortenName(model.getName({ kind: "bus", index: bus }))}
        </text>
        {isDead ? (
          <text x={labelX} y={y + 4} class={state.energized.label[bus] === Label.simulated ? "name simulated" : "name"}>
            ✕ de-energized
          </text>
        ) : (
          <ValueText analog={voltage} unit="pu" x={labelX} y={y + 4} isAlarm={isAlarm} />
        )}
        {baseKv > 0 && isLast && <text x={labelX} y={y + 20} class="muted">{`${baseKv} kV level`}</text>}
      </g>
    </Target>
  );
}

function InjectionBay({ bay: { bus, x, y }, ...view }: ViewProps & { bay: Bay }) {
  const hasGenerator = view.store.model.busGenerators.get(bus).length > 0;
  const { buses } = view.picture.state;
  if (!view.store.model.hasInjection(bus)) {
    return (
      <Target {...view} element={{ kind: "bus", index: bus }} description="shunt">
        <path d={`M${x} ${y}v30h-7v26h14v-26h-7m0 26v12m-10 0h20m-16 5h12m-8 5h4`} class="conductor" />
        <text x={x} y={y + 100} text-anchor="middle" class="muted">
          shunt
        </text>
      </Target>
    );
  }
  return (
    <Target {...view} element={{ kind: "bus", index: bus }} description="net injection">
      <path d={`M${x} ${y}v60`} class="conductor" />
      {hasGenerator ? (
        <path d={`M${x} ${y + 60}a12 12 0 1 0 .01 0m-7 12q3.500 -8 7 0t7 0`} class="conductor" />
      ) : (
        <path d={`M${x - 8} ${y + 60}h16l-8 16z`} class="busbar" />
      )}
      <ValueText analog={getAnalog(buses, bus, BusColumn.pInjection)} unit="MW" x={x + 20} y={y + 27} />
      <ValueText analog={getAnalog(buses, bus, BusColumn.qInjection)} unit="Mvar" x={x + 20} y={y + 42} />
      <text x={x} y={y + 100} text-anchor="middle" class="muted">
        {hasGenerator ? "generation" : "load"}
      </text>
    </Target>
  );
}

function BranchBay({ bay: { x, y, direction, isInternal }, end, ...view }: ViewProps & { bay: Bay; end: number }) {
  const { store, picture } = view;
  const { model } = store;
  const branch = end >> 1;
  const getValue = (column: number) => getAnalog(picture.state.branches, branch, column);
  const loading = getValue(BranchColumn.loading);
  const remoteSubstation = model.getSubstation({ kind: "bus", index: model.geometry.endBus[end ^ 1] });
  const [breakerY, tipY] = [y + direction * BREAKER_OFFSET, y + direction * FEEDER_LENGTH];
  const textY = direction > 0 ? y + 27 : y - 53;
  const element: ElementRef = { kind: "branch", index: branch };
  const openRemote = () => store.update({ diagramSubstation: remoteSubstation, selection: element, focus: [element] });
  return (
    <g>
      {!isInternal && (
        <>
          <Conductor
            {...view}
            branch={branch}
            path={`M${x} ${y}V${tipY}m-6 ${-8 * direction}l6 ${8 * direction}l6 ${-8 * direction}`}
          />
          <text
            x={x}
            y={tipY + (direction > 0 ? 17 : -9)}
            text-anchor="middle"
            class="link"
            role="link"
            tabindex={0}
            onClick={openRemote}
            onKeyDown={(event) => event.key === "Enter" && openRemote()}
          >
            {shortenName(
              model.getName({ kind: "substation", index: remoteSubstation }) +
                splitName(model.getName({ kind: "branch", index: branch }))[1],
            )}
          </text>
        </>
      )}
      <ValueText analog={getValue(end & 1 ? BranchColumn.pTo : BranchColumn.pFrom)} unit="MW" x={x + 20} y={textY} />
      <ValueText
        analog={getValue(end & 1 ? BranchColumn.qTo : BranchColumn.qFrom)}
        unit="Mvar"
        x={x + 20}
        y={textY + 15}
      />
      {model.geometry.hasRating[branch] > 0 && (
        <ValueText analog={loading} unit="%" x={x + 20} y={textY + 30} isAlarm={loading.value > 100} />
      )}
      <g transform={`translate(${x} ${breakerY})`}>
        <EndSymbol {...view} end={end} />
      </g>
    </g>
  );
}

function Level({ level: { bays, busbars, wirings, switches }, ...view }: ViewProps & { level: LevelLayout }) {
  return (
    <>
      {bays.map((bay) =>
        bay.end === undefined ? <InjectionBay {...view} bay={bay} /> : <BranchBay {...view} bay={bay} end={bay.end} />,
      )}
      {busbars.map((busbar) => (
        <BusbarSymbol {...view} {...busbar} isLast={busbar === busbars.at(-1)} />
      ))}
      {wirings.map((wiring) => (
        <NodeWiring {...view} wiring={wiring} />
      ))}
      {switches.map((item) => (
        <SwitchSymbol {...view} {...item} />
      ))}
    </>
  );
}

function BreakerKey(props: { position: number; label: number; title: string; isDisconnector?: boolean }) {
  const { position, label, title } = props;
  const breaker = {
    position,
    label,
    reason: 0,
    flags: 0,
    evidence: 0,
    evidenceAgeS: 0,
    lastReportPosition: 0,
    lastReportTimeMs: 0,
  };
  return (
    <li>
      <svg width="18" height="18" viewBox="-14 -14 28 28" aria-hidden="true">
        <BreakerSymbol breaker={breaker} isDisconnector={props.isDisconnector} />
      </svg>
      {title}
    </li>
  );
}

export function Diagram({ substation, ...view }: ViewProps & { substation: number }) {
  const { store } = view;
  const { model } = store;
  const element: ElementRef = { kind: "substation", index: substation };
  const { width, height, levels, links } = useMemo(() => layOutSubstation(model, substation), [model, substation]);
  const frame = useRef<HTMLDivElement>(null);
  const shownSubstation = useRef(substation);
  const [frameSize, setFrameSize] = useState([width, height]);
  /** 0 shows the whole diagram, however small its text. */
  const [chosenScale, setChosenScale] = useState<number>();
  const fittedScale = Math.min(frameSize[0] / width, frameSize[1] / height, MAX_FITTED_SCALE);
  const scale = Math.max(fittedScale, chosenScale ?? READABLE_SCALE);
  /** The scroll position that last centred the selection. Any other is the operator's pan. */
  const centredScroll = useRef("");
  /** After a pan: the point at the frame's centre before a zoom, in fractions of the diagram's size. */
  const zoomCentre = useRef<number[] | undefined>(undefined);
  const zoomBy = (factor: number) => {
    const { scrollLeft, scrollTop, clientWidth, clientHeight, scrollWidth, scrollHeight } = frame.current!;
    const nextScale = Math.max(fittedScale, Math.min(scale * factor, MAX_SCALE));
    if (nextScale === scale) return;
    if (centredScroll.current !== `${scrollLeft} ${scrollTop}`) {
      zoomCentre.current = [
        (scrollLeft + clientWidth / 2) / scrollWidth,
        (scrollTop + clientHeight / 2) / scrollHeight,
      ];
    }
    setChosenScale(nextScale);
  };
  useLayoutEffect(() => {
    // The offset size includes the scroll bars, which come and go with the zoom.
    const observer = new ResizeObserver(() =>
      setFrameSize([frame.current!.offsetWidth - 2, frame.current!.offsetHeight - 2]),
    );
    observer.observe(frame.current!);
    return () => observer.disconnect();
  }, []);
  useLayoutEffect(() => {
    setChosenScale(undefined);
    // The link that was followed has gone, and with it the keyboard's position.
    if (document.activeElement === document.body && shownSubstation.current !== substation)
      frame.current!.querySelector<SVGElement>(".target.selected")?.focus({ preventScroll: true });
    shownSubstation.current = substation;
  }, [substation]);
  useLayoutEffect(() => {
    if (zoomCentre.current) {
      const [[x, y], { clientWidth, clientHeight, scrollWidth, scrollHeight }] = [zoomCentre.current, frame.current!];
      zoomCentre.current = undefined;
      frame.current!.scrollTo(x * scrollWidth - clientWidth / 2, y * scrollHeight - clientHeight / 2);
      return;
    }
    const target = frame.current!.querySelector(".target.selected") ?? frame.current!.querySelector("text.name");
    target?.scrollIntoView({ block: "center", inline: "center" });
    centredScroll.current = `${frame.current!.scrollLeft} ${frame.current!.scrollTop}`;
  }, [store.focus, substation, scale, ...frameSize]);
  const hasSwitches = levels.some((level) => level.switches.length);
  const area = model.getArea(element);
  return (
    <section class="diagram-view" aria-label="One-line diagram">
      <div class="toolbar">
        <button type="button" onClick={() => store.update({ diagramSubstation: undefined, focus: [element] })}>
          ← Map
        </button>
        <h2>{model.getName(element)}</h2>
        <span class={store.isAreaStale(area) ? "tag alarm" : "muted"}>
          {`Area ${area}${store.isAreaStale(area) ? " is stale" : ""}`}
        </span>
        <div class="segmented map-zoom">
          <button type="button" aria-label="Zoom in" onClick={() => zoomBy(ZOOM_FACTOR)}>
            +
          </button>
          <button type="button" aria-label="Zoom out" onClick={() => zoomBy(1 / ZOOM_FACTOR)}>
            −
          </button>
          <button type="button" onClick={() => setChosenScale(0)}>
            Fit
          </button>
        </div>
      </div>
      <div
        class="diagram"
        ref={frame}
        onPointerMove={({ buttons, pointerType, currentTarget, movementX, movementY }) => {
          if (buttons === 1 && pointerType === "mouse") currentTarget.scrollBy(-movementX, -movementY);
        }}
        onWheel={(event) => {
          if (!event.ctrlKey) return;
          event.preventDefault();
          zoomBy(ZOOM_FACTOR ** -Math.sign(event.deltaY));
        }}
      >
        <svg
          key={substation}
          viewBox={`0 0 ${width} ${height}`}
          width={Math.floor(scale * width)}
          height={Math.floor(scale * height)}
        >
          {links.map(({ branch, path, x, y }) => (
            <>
              <Conductor {...view} branch={branch} path={path} />
              {model.document.branches.kind[branch] === BranchKind.transformer && (
                <g class="transformer">
                  <circle cx={x} cy={y + 6} r="11" />
                  <circle cx={x} cy={y + 19} r="11" />
                  <circle cx={x} cy={y + 6} r="11" class="outline" />
                </g>
              )}
            </>
          ))}
          {levels.map((level) => (
            <Level {...view} level={level} />
          ))}
        </svg>
      </div>
      <ul class="legend" aria-label="Diagram legend">
        <BreakerKey position={Position.closed} label={Label.observed} title="Closed" />
        <BreakerKey position={Position.open} label={Label.observed} title="Open" />
        <BreakerKey position={Position.closed} label={Label.inferred} title="Dashed frame: position inferred" />
        <BreakerKey position={0} label={Label.unknown} title="Position unknown" />
        {hasSwitches && (
          <>
            <BreakerKey position={Position.closed} label={Label.observed} title="Disconnector" isDisconnector />
            <li>NC, NO: assumed normally closed or open</li>
            <li>Lines join only at a dot</li>
          </>
        )}
        <li>
          <Marker name="conflict" />
          Report contradicted
        </li>
        <li>
          <Marker name="override" />
          Crew report
        </li>
        <li>● observed value</li>
        <li>○ inferred value</li>
        <li>† rests on one sensor</li>
        <li>Hollow line: de-energized</li>
        <li>Dashed line: flows or a breaker unknown</li>
        {view.picture.stepCount > 0 && <li>◆ and green: simulated</li>}
        <li>Positive flows leave the busbar; a positive injection feeds it</li>
      </ul>
    </section>
  );
}
