/** The map with its names, tooltip, controls and legend. */

import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { ElementRef, GridModel } from "../data/model";
import { BranchColumn, BusColumn, getAnalog } from "../data/state";
import type { View } from "../map/messages";
import { getElementBounds } from "../map/overlays";
import {
  type Layer,
  LAYER_TITLES,
  LINE_STYLES,
  type LineStyle,
  MARKER_STYLES,
  type MarkerName,
  type MarkerStyle,
} from "../map/symbols";
import { findElementAt, project, Viewport } from "../map/viewport";
import type { Store } from "../store";
import { AnalogValue, LabelBadge, Marker, type ViewProps } from "./common";

const NAME_CELL_PIXELS = [190, 70];
/** Below this line length only the largest substations are named, and more sparsely. */
const DENSE_NAME_SPACING_PIXELS = 25;
const MAX_SPARSE_NAME_RANK = 3000;

/** Returns the substations in the order in which they deserve a name: by voltage, then by number of buses. */
function rankSubstations({ document: { buses, substations } }: GridModel): Int32Array {
  const scores = new Float64Array(substations.name.length);
  buses.substation_index.forEach((substation, bus) => (scores[substation] += 1 + buses.base_kv[bus] ** 2));
  return Int32Array.from(scores.keys()).sort((left, right) => scores[right] - scores[left]);
}

function placeNames(view: View, model: GridModel, ranked: Int32Array, selected?: number) {
  const { x_km, y_km } = model.document.substations;
  const [width, height] = view.size;
  const spacingPixels = model.spacingKm * view.pixelsPerKm;
  const sparsity = spacingPixels < DENSE_NAME_SPACING_PIXELS ? 1.7 : 0.55;
  const [gapX, gapY] = NAME_CELL_PIXELS.map((pixels) => pixels * sparsity);
  const names: { index: number; x: number; y: number }[] = [];
  const candidates = sparsity > 1 ? ranked.subarray(0, MAX_SPARSE_NAME_RANK) : ranked;
  for (const index of selected === undefined ? candidates : [selected, ...candidates]) {
    const [x, y] = project(view, x_km[index], y_km[index]);
    if (x < 0 || y < 0 || x > width || y > height) continue;
    if (names.every((name) => Math.abs(name.x - x) > gapX || Math.abs(name.y - y) > gapY)) names.push({ index, x, y });
  }
  const offset = 5 + Math.min(0.08 * spacingPixels, 200);
  return names.map(({ index, x, y }) => (
    <span
      key={index}
      class={index === selected ? "map-name selected" : "map-name"}
      style={{ transform: `translate(${x + offset}px, ${y - offset}px)` }}
    >
      {model.getName({ kind: "substation", index })}
    </span>
  ));
}

function Tooltip({ store, picture, element, x, y }: ViewProps & { element: ElementRef; x: number; y: number }) {
  const { state } = picture;
  // It extends towards the map's centre, so that no edge cuts a number.
  const [offsetX, offsetY] = [x, y].map((position, axis) =>
    2 * position < store.mapRenderer.shownView!.size[axis] ? `${position + 14}px` : `calc(${position - 14}px - 100%)`,
  );
  const values =
    element.kind === "bus"
      ? ([[getAnalog(state.buses, element.index, BusColumn.voltage), "pu"]] as const)
      : ([
          [getAnalog(state.branches, element.index, BranchColumn.pFrom), "MW"],
          [getAnalog(state.branches, element.index, BranchColumn.loading), "%"],
        ] as const);
  return (
    <div class="tooltip" style={{ transform: `translate(${offsetX}, ${offsetY})` }}>
      <strong>{store.model.getName(element)}</strong>
      {element.kind === "bus" && state.isDeEnergized(element.index) && <div>de-energized</div>}
      {element.kind === "bus" && state.isReportedDead(element.index) && <div>reported dead, may be energized</div>}
      {values.map(([analog, unit]) => (
        <div>
          <AnalogValue analog={analog} unit={unit} /> <LabelBadge label={analog.label} />
        </div>
      ))}
    </div>
  );
}

function createLegend(layer: Layer, extraMarkers: MarkerName[]) {
  const markers = Object.entries<MarkerStyle>(MARKER_STYLES).filter(
    ([name, style]) => (style.layers?.includes(layer) ?? true) || extraMarkers.includes(name as MarkerName),
  );
  const lines = Object.values<LineStyle>(LINE_STYLES).filter(
    (style) => style.title && (style.layers?.includes(layer) ?? true),
  );
  return (
    <ul class="legend" aria-label="Legend">
      {markers.map(([name, { title }]) => (
        <li>
          <Marker name={name as MarkerName} size={13} />
          {title}
        </li>
      ))}
      {lines.map(({ title, color, width, dashes }) => (
        <li>
          <svg width="26" height="12" aria-hidden="true">
            <path d="M0 6h26" stroke-dasharray={dashes?.join()} stroke={color} stroke-width={width + 0.5} />
          </svg>
          {title}
        </li>
      ))}
    </ul>
  );
}

export function MapView({ store }: { store: Store }) {
  const { model, picture, selection, focus, layer, mapRenderer } = store;
  const view = mapRenderer.shownView;
  const surface = useRef<HTMLDivElement>(null);
  const [viewport, setViewport] = useState<Viewport>();
  const [hover, setHover] = useState<{ model: GridModel; element: ElementRef; x: number; y: number }>();
  const pickElement = (x: number, y: number) =>
    mapRenderer.shownView && findElementAt(store.model, mapRenderer.shownView, x, y);
  useLayoutEffect(() => {
    surface.current!.append(mapRenderer.canvas);
    const created = new Viewport(surface.current!, model, {
      onViewChange: (next) => {
        setHover(undefined);
        void mapRenderer.setView(next, model.spacingKm).then(() => store.update());
      },
      onClick: (x, y) => store.update({ selection: pickElement(x, y) }),
    });
    setViewport(created);
    return () => created.destroy();
  }, []);
  useLayoutEffect(() => {
    if (focus) viewport?.showBounds(getElementBounds(model, focus));
  }, [viewport, focus]);

  const ranked = useMemo(() => rankSubstations(model), [model]);
  const substation =
    selection && selection.kind !== "area" && selection.kind !== "gateway" ? model.getSubstation(selection) : undefined;
  const names = useMemo(
    () => view && <div>{placeNames(view, model, ranked, substation)}</div>,
    [view, substation, model],
  );
  const mode = picture?.mode;
  const isSimulation = mode?.kind === "simulation";
  const isComparison = mode?.kind === "history" && mode.baseline !== undefined;
  const legend = useMemo(
    () =>
      createLegend(
        layer,
        isSimulation
          ? ["simulatedLoss", "simulatedShedding", "simulatedTrip", "earlierBus"]
          : isComparison
            ? ["revised"]
            : [],
      ),
    [layer, isSimulation, isComparison],
  );
  const position =
    selection?.kind === "bus" || selection?.kind === "substation" ? getElementBounds(model, [selection]) : undefined;
  const ring = view && position && project(view, position[0], position[1]);
  return (
    <div class="map-view" inert={store.diagramSubstation !== undefined}>
      <div class="toolbar">
        <div class="segmented" role="group" aria-label="Layer">
          {Object.entries(LAYER_TITLES).map(([name, title]) => (
            <button type="button" aria-pressed={name === layer} onClick={() => store.update({ layer: name as Layer })}>
              {title}
            </button>
          ))}
        </div>
        <div class="segmented map-zoom">
          <button type="button" aria-label="Zoom in" onClick={() => viewport?.zoomBy(1)}>
            +
          </button>
          <button type="button" aria-label="Zoom out" onClick={() => viewport?.zoomBy(-1)}>
            −
          </button>
          <button type="button" onClick={() => viewport?.showAll()}>
            Whole grid
          </button>
        </div>
      </div>
      <div class="map-frame">
        <div
          class={hover ? "map picking" : "map"}
          aria-label="Map"
          ref={surface}
          tabindex={0}
          onPointerLeave={() => setHover(undefined)}
          onPointerMove={({ offsetX: x, offsetY: y, buttons }) => {
            const element = buttons ? undefined : pickElement(x, y);
            setHover(element && { model, element, x, y });
          }}
        />
        <div class="map-overlay">
          {names}
          {ring && <span class="ring" style={{ transform: `translate(${ring[0]}px, ${ring[1]}px)` }} />}
          {hover?.model === model && picture && <Tooltip store={store} picture={picture} {...hover} />}
          {!picture && <p class="placeholder">Waiting for the first version…</p>}
          {mapRenderer.hasFailed && (
            <p class="placeholder">The map needs WebGL 2. Search, lists and diagrams work without it.</p>
          )}
        </div>
      </div>
      {legend}
    </div>
  );
}
