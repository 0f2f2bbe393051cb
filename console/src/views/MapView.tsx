/** The map with its names, tooltip, controls and legend. */

import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { ElementRef, GridModel } from "../data/model";
import { BranchColumn, BusColumn, getAnalog } from "../data/state";
import { collectOutages } from "../data/whatIf";
import { createSegments } from "../map/classify";
import { GridMap } from "../map/gridMap";
import * as overlays from "../map/overlays";
import {
  Colors,
  type Layer,
  LAYER_TITLES,
  LINE_STYLES,
  type LineStyle,
  MARKER_STYLES,
  type MarkerName,
  type MarkerStyle,
} from "../map/symbols";
import type { Store } from "../store";
import { AnalogValue, LabelBadge, Marker, type ViewProps } from "./common";

const NAME_CELL_PIXELS = [190, 70];
/** Below this line length only the largest substations are named, and more sparsely. */
const DENSE_NAME_SPACING_PIXELS = 25;
const SELECTION_COLOR = "#7fb8ff";

/** Returns the substations in the order in which they deserve a name: by voltage, then by number of buses. */
function rankSubstations({ document: { buses, substations } }: GridModel): Int32Array {
  const scores = new Float64Array(substations.name.length);
  buses.substation_index.forEach((substation, bus) => (scores[substation] += 1 + buses.base_kv[bus] ** 2));
  return Int32Array.from(scores.keys()).sort((left, right) => scores[right] - scores[left]);
}

function placeNames(map: GridMap, model: GridModel, ranked: Int32Array) {
  const { x_km, y_km } = model.document.substations;
  const [width, height] = map.getSize();
  const sparsity = map.spacingPixels < DENSE_NAME_SPACING_PIXELS ? 1.7 : 0.55;
  const [gapX, gapY] = NAME_CELL_PIXELS.map((pixels) => pixels * sparsity);
  const names: { index: number; x: number; y: number }[] = [];
  for (const index of sparsity > 1 ? ranked.subarray(0, 3000) : ranked) {
    const [x, y] = map.project(x_km[index], y_km[index]);
    if (x < 0 || y < 0 || x > width || y > height) continue;
    if (names.every((name) => Math.abs(name.x - x) > gapX || Math.abs(name.y - y) > gapY)) names.push({ index, x, y });
  }
  const offset = 5 + Math.min(0.08 * map.spacingPixels, 200);
  return names.map(({ index, x, y }) => (
    <span key={index} class="map-name" style={{ transform: `translate(${x + offset}px, ${y - offset}px)` }}>
      {model.getName({ kind: "substation", index })}
    </span>
  ));
}

function Tooltip({ store, picture, element, x, y }: ViewProps & { element: ElementRef; x: number; y: number }) {
  const { state } = picture;
  const values =
    element.kind === "bus"
      ? ([[getAnalog(state.buses, element.index, BusColumn.voltage), "pu"]] as const)
      : ([
          [getAnalog(state.branches, element.index, BranchColumn.pFrom), "MW"],
          [getAnalog(state.branches, element.index, BranchColumn.loading), "%"],
        ] as const);
  return (
    <div class="tooltip" style={{ transform: `translate(${x + 14}px, ${y + 14}px)` }}>
      <strong>{store.model.getName(element)}</strong>
      {element.kind === "bus" && state.isDeEnergized(element.index) && <div>de-energized</div>}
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
      {lines.map(({ title, color, width, dashes = [0, 1] }) => (
        <li>
          <svg width="26" height="12" aria-hidden="true">
            <path
              d={dashes.map((fraction, index) => `${index % 2 ? "L" : "M"}${26 * fraction} 6`).join("")}
              stroke={color}
              stroke-width={width + 0.5}
            />
          </svg>
          {title}
        </li>
      ))}
    </ul>
  );
}

export function MapView({ store }: { store: Store }) {
  const { model, picture, selection, focus, layer, simulationStep } = store;
  const canvas = useRef<HTMLCanvasElement>(null);
  const [map, setMap] = useState<GridMap>();
  const [hasFailed, setHasFailed] = useState(false);
  const [, setViewChangeCount] = useState(0);
  const [hover, setHover] = useState<{ element: ElementRef; x: number; y: number }>();
  useLayoutEffect(() => {
    const onViewChange = () => {
      setViewChangeCount((count) => count + 1);
      setHover(undefined);
    };
    const onClick = (element?: ElementRef) => store.update({ selection: element });
    try {
      const created = new GridMap(canvas.current!, model, { onViewChange, onClick });
      setMap(created);
      return () => created.destroy();
    } catch {
      setHasFailed(true);
    }
  }, []);

  const mode = picture?.mode;
  const staleAreas = mode?.kind === "live" && !store.isStale ? picture!.header.stale_areas : [];
  const staleOutlines = useMemo(() => overlays.createAreaOutlines(model, staleAreas), [staleAreas.join()]);
  const selectedSegments = useMemo(() => overlays.createSelectionSegments(model, selection), [selection]);
  const simulation = mode?.kind === "simulation" ? mode.simulation : undefined;
  const outages = useMemo(() => {
    const { branches, buses } = collectOutages(simulation, simulationStep);
    return {
      segments: createSegments(model.geometry, branches),
      simulatedTrip: overlays.getBranchMidpoints(model, branches),
      simulatedLoss: overlays.getBusPositions(model, buses),
    };
  }, [simulation, simulationStep]);
  useLayoutEffect(() => {
    // A map beneath a diagram is drawn when it is uncovered.
    if (store.diagramSubstation !== undefined) return;
    const { segments, ...markers } = outages;
    map?.draw({ ...store.mapGeometry, ...markers }, [
      { id: "selection", segments: selectedSegments, color: SELECTION_COLOR, width: 9 },
      { id: "staleAreas", segments: staleOutlines, color: Colors.alarm, width: 2 },
      { id: "outages", segments, color: Colors.simulated, width: 7 },
    ]);
  });
  useLayoutEffect(() => {
    if (focus) map?.showBounds(overlays.getElementBounds(model, focus));
  }, [map, focus]);

  const ranked = useMemo(() => rankSubstations(model), []);
  const names = useMemo(() => map && placeNames(map, model, ranked), [map?.viewState]);
  const isComparison = mode?.kind === "history" && mode.baseline !== undefined;
  const legend = useMemo(
    () => createLegend(layer, simulation ? ["simulatedLoss", "simulatedTrip"] : isComparison ? ["revised"] : []),
    [layer, simulation, isComparison],
  );
  const hasRing = map && (selection?.kind === "bus" || selection?.kind === "substation");
  const [minX, minY] = hasRing ? overlays.getElementBounds(model, [selection]) : [];
  const ring = hasRing ? map.project(minX!, minY!) : undefined;
  return (
    <div class="map-view" inert={store.diagramSubstation !== undefined}>
      <div class="map-frame">
        <canvas
          class={hover ? "map picking" : "map"}
          aria-label="Map"
          ref={canvas}
          tabindex={0}
          onPointerLeave={() => setHover(undefined)}
          onPointerMove={({ offsetX: x, offsetY: y, buttons }) => {
            const element = buttons ? undefined : map?.findElementAt(x, y);
            setHover(element && { element, x, y });
          }}
        />
        <div class="map-overlay">
          <div>{names}</div>
          {ring && <span class="ring" style={{ transform: `translate(${ring[0]}px, ${ring[1]}px)` }} />}
          {hover && picture && <Tooltip store={store} picture={picture} {...hover} />}
          {!picture && <p class="placeholder">Waiting for the first version…</p>}
          {hasFailed && <p class="placeholder">The map needs WebGL 2. Search, lists and diagrams work without it.</p>}
        </div>
        <div class="segmented map-layers" role="group" aria-label="Layer">
          {Object.entries(LAYER_TITLES).map(([name, title]) => (
            <button type="button" aria-pressed={name === layer} onClick={() => store.update({ layer: name as Layer })}>
              {title}
            </button>
          ))}
        </div>
        <div class="segmented map-zoom">
          <button type="button" aria-label="Zoom in" onClick={() => map?.zoomBy(1)}>
            +
          </button>
          <button type="button" aria-label="Zoom out" onClick={() => map?.zoomBy(-1)}>
            −
          </button>
          <button type="button" onClick={() => map?.showAll()}>
            Whole grid
          </button>
        </div>
      </div>
      {legend}
    </div>
  );
}
