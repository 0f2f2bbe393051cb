/** The published values of one quantity over time, with their sigma band and their gaps. */

import { useMemo, useRef, useState } from "preact/hooks";
import { formatMicroseconds } from "../data/history";
import type { ElementRef } from "../data/model";
import { getAnalog, Label, LABEL_NAMES, Position } from "../data/state";
import { formatClock, formatDateTime, formatDuration, formatNumber, formatSigma, type Unit } from "../format";
import type { Store } from "../store";
import { Note, Section, type ViewProps } from "./common";
import { LoadedContent, useLoaded } from "./loading";

const POINT_COUNT = 240;
const POLL_INTERVAL_MS = 30_000;
const MAX_DISPLAYED_POINT_COUNT = 1000;
const SPANS_S = { "2 minutes": 120, "10 minutes": 600, "1 hour": 3600, "8 hours": 28_800, "24 hours": 86_400 };
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [340, 150, 50, 8, 132];
/** Versions that are further apart than this, and than two samples, had none published between them. */
const MAX_VERSION_GAP_MS = 5000;

const QUANTITIES: Record<string, [name: string, title: string, unit?: Unit][]> = {
  bus: [
    ["voltage_pu", "Voltage", "pu"],
    ["angle_deg", "Angle", "°"],
    ["p_injection_mw", "P injection", "MW"],
    ["q_injection_mvar", "Q injection", "Mvar"],
  ],
  branch: [
    ["p_from_mw", "P from", "MW"],
    ["q_from_mvar", "Q from", "Mvar"],
    ["p_to_mw", "P to", "MW"],
    ["q_to_mvar", "Q to", "Mvar"],
    ["loading_percent", "Loading", "%"],
  ],
  breaker: [["position", "Position"]],
};

interface SeriesPoint {
  as_of: string;
  value: number | string | null;
  sigma: number | null;
  label: string;
}

interface Point {
  timeMs: number;
  /** A closed breaker is 1 and an open one 0; NaN if unknown. */
  value: number;
  sigma: number;
  label: string;
}

type SeriesQuery = Record<string, string | number | boolean>;

interface Trend {
  points: Point[];
  startMs: number;
  endMs: number;
}

function convertPoint({ as_of, value, sigma, label }: SeriesPoint): Point {
  const number = typeof value === "string" ? Number(value === "closed") : (value ?? NaN);
  return { timeMs: Date.parse(as_of), value: number, sigma: sigma ?? 0, label };
}

/** Returns the runs of known points. No line may join two runs. */
function splitRuns({ points, startMs, endMs }: Trend): Point[][] {
  const maxGapMs = Math.max(MAX_VERSION_GAP_MS, (2 * (endMs - startMs)) / POINT_COUNT);
  const runs: Point[][] = [];
  points.forEach((point, index) => {
    if (Number.isNaN(point.value)) return;
    const previous = points[index - 1];
    if (!previous || Number.isNaN(previous.value) || point.timeMs - previous.timeMs > maxGapMs) runs.push([]);
    runs.at(-1)!.push(point);
  });
  return runs;
}

function Chart({ trend, unit }: { trend: Trend; unit?: Unit }) {
  const [pointed, setPointed] = useState<Point>();
  const { points, startMs, endMs } = trend;
  const runs = splitRuns(trend);
  const bounds = unit ? runs.flat().flatMap(({ value, sigma }) => [value - sigma, value + sigma]) : [0, 1];
  const [low, high] = [Math.min(...bounds), Math.max(...bounds)];
  const getX = (timeMs: number) => LEFT + (WIDTH - LEFT) * Math.max(0, (timeMs - startMs) / (endMs - startMs));
  const getY = (value: number) => BOTTOM - 4 - (BOTTOM - TOP - 8) * (high > low ? (value - low) / (high - low) : 0.5);
  const trace = (run: Point[], sigmas: number) =>
    run.map(({ timeMs, value, sigma }) => `${getX(timeMs).toFixed(1)} ${getY(value + sigmas * sigma).toFixed(1)}`);
  const formatValue = (value: number, sigma: number) =>
    unit ? formatNumber(value, unit, sigma) : value ? "closed" : "open";
  const isOneDay = Math.floor(startMs / 864e5) === Math.floor(endMs / 864e5);
  const pick = ({ offsetX, currentTarget }: PointerEvent) => {
    const x = (offsetX * WIDTH) / (currentTarget as Element).clientWidth;
    setPointed(points.toSorted((left, right) => Math.abs(getX(left.timeMs) - x) - Math.abs(getX(right.timeMs) - x))[0]);
  };
  const shown = pointed ?? points.at(-1);
  return (
    <>
      <svg
        class="trend"
        viewBox={`0 0 ${WIDTH} ${HEIGHT}`}
        role="img"
        aria-label="Trend chart"
        onPointerMove={pick}
        onPointerLeave={() => setPointed(undefined)}
      >
        <rect class="gap" x={LEFT} y={TOP} width={WIDTH - LEFT} height={BOTTOM - TOP} />
        {runs.map((run) => (
          <g class="run">
            <rect
              x={getX(run[0].timeMs)}
              y={TOP}
              width={getX(run.at(-1)!.timeMs) - getX(run[0].timeMs)}
              height={BOTTOM - TOP}
            />
            <path class="band" d={`M${[...trace(run, 1), ...trace(run, -1).reverse()].join("L")}z`} />
            <path class="line" d={`M${trace(run, 0).join("L")}h0`} />
          </g>
        ))}
        {runs.length > 0 &&
          [...new Set([low, high])].map((value) => (
            <text x={LEFT - 4} y={getY(value) + 4} text-anchor="end">
              {formatValue(value, (high - low) / 2)}
            </text>
          ))}
        {pointed && <path class="cursor" d={`M${getX(pointed.timeMs)} ${TOP}V${BOTTOM}`} />}
        <text x={LEFT} y={HEIGHT - 4}>
          {isOneDay ? formatClock(startMs) : formatDateTime(startMs).replace(" UTC", "")}
        </text>
        <text x={WIDTH} y={HEIGHT - 4} text-anchor="end">{`${formatClock(endMs)} UTC`}</text>
      </svg>
      {shown && (
        <Note>
          {`At ${formatClock(shown.timeMs)}: `}
          {!Number.isNaN(shown.value) &&
            `${formatValue(shown.value, shown.sigma)}${unit ? ` ± ${formatSigma(shown.sigma)} ${unit}` : ""}, `}
          {shown.label}
        </Note>
      )}
      <Note>
        {`As published, sampled every ${formatDuration((endMs - startMs) / 1000 / POINT_COUNT)}. The band is ± 1 sigma; purple is unknown.`}
      </Note>
    </>
  );
}

async function downloadTrend(store: Store, query: SeriesQuery, format: string, name: string): Promise<void> {
  const url = URL.createObjectURL(
    new Blob([await store.api.request("GET", "/v1/history/series", { ...query, format })]),
  );
  Object.assign(document.createElement("a"), { href: url, download: `${name}.${format}` }).click();
  URL.revokeObjectURL(url);
}

/** Returns the displayed version's value. The order of `QUANTITIES` is that of the state's columns. */
function getDisplayedPoint(
  { store, picture: { header, state } }: ViewProps,
  { kind, index }: ElementRef,
  quantity: string,
): Point {
  const timeMs = header.as_of_us / 1000;
  if (kind === "breaker") {
    const { position, label } = state.getBreaker(index, store.ageS);
    const value = label === Label.unknown ? NaN : Number(position === Position.closed);
    return { timeMs, value, sigma: 0, label: LABEL_NAMES[label] };
  }
  const column = QUANTITIES[kind].findIndex(([name]) => name === quantity);
  const { value, sigma, label } = getAnalog(kind === "bus" ? state.buses : state.branches, index, column);
  return { timeMs, value, sigma, label: LABEL_NAMES[label] };
}

/** Continues `trend` up to `point`, with the points that the page has displayed since it was loaded. */
function useContinuedTrend(trend: Trend | undefined, point: Point | undefined): Trend | undefined {
  const displayed = useRef<Point[]>([]);
  return useMemo(() => {
    if (!trend || !point) {
      displayed.current = [];
      return trend;
    }
    const points = displayed.current.filter(({ timeMs }) => timeMs > trend.endMs && timeMs < point.timeMs);
    displayed.current = [...points.slice(-MAX_DISPLAYED_POINT_COUNT), point];
    const startMs = trend.startMs + point.timeMs - trend.endMs;
    const loaded = trend.points.filter(({ timeMs }) => timeMs >= startMs && timeMs < point.timeMs);
    return { ...trend, points: [...loaded, ...displayed.current], startMs, endMs: point.timeMs };
  }, [trend, point?.timeMs, point?.label]);
}

function TrendView({ element, ...view }: ViewProps & { element: ElementRef }) {
  const { store } = view;
  const { header, mode } = view.picture;
  const [isExporting, setIsExporting] = useState(false);
  const [[quantity, , unit], setQuantity] = useState(QUANTITIES[element.kind][0]);
  const [spanS, setSpanS] = useState(SPANS_S["10 minutes"]);
  const id = store.model.getId(element);
  // The displayed version ends the chart, and so the export too.
  const [startUs, endUs] = [header.as_of_us - 1e6 * spanS, header.as_of_us];
  const range = { start: formatMicroseconds(startUs), end: formatMicroseconds(endUs), known_at: header.version };
  const query = { ...range, [`${element.kind}_id`]: id, quantity, point_count: POINT_COUNT, revised: false };
  const load = async (): Promise<Trend> => {
    const { points } = await store.api.getJson<{ points: SeriesPoint[] }>("/v1/history/series", query);
    return { points: points.map(convertPoint), startMs: startUs / 1000, endMs: endUs / 1000 };
  };
  const isLive = mode.kind === "live";
  const loaded = useLoaded(`${quantity} ${spanS} ${isLive || header.as_of_us}`, load, isLive ? POLL_INTERVAL_MS : 0);
  const continued = useContinuedTrend(loaded.value, isLive ? getDisplayedPoint(view, element, quantity) : undefined);
  const chart = useMemo(() => continued && <Chart trend={continued} unit={unit} />, [continued]);
  const download = (format: string) => {
    setIsExporting(true);
    downloadTrend(store, query, format, `${element.kind}_${id}_${quantity}`)
      .catch((error: Error) => store.update({ error: `The trend could not be exported: ${error.message}` }))
      .finally(() => setIsExporting(false));
  };
  return (
    <>
      <div class="actions">
        <select
          aria-label="Quantity"
          onChange={(event) => setQuantity(QUANTITIES[element.kind][event.currentTarget.selectedIndex])}
        >
          {QUANTITIES[element.kind].map(([, title]) => (
            <option>{title}</option>
          ))}
        </select>
        <select aria-label="Time span" value={spanS} onChange={(event) => setSpanS(Number(event.currentTarget.value))}>
          {Object.entries(SPANS_S).map(([title, seconds]) => (
            <option value={seconds}>{title}</option>
          ))}
        </select>
      </div>
      <LoadedContent loaded={loaded} subject="The trend">
        {() => (
          <>
            {chart}
            <div class="actions">
              {["CSV", "Parquet"].map((format) => (
                <button type="button" class="small" onClick={() => download(format.toLowerCase())}>
                  {`Export ${format}`}
                </button>
              ))}
            </div>
            {isExporting && <Note>Exporting…</Note>}
          </>
        )}
      </LoadedContent>
    </>
  );
}

export function TrendSection(props: ViewProps & { element: ElementRef }) {
  const [isOpen, setIsOpen] = useState(false);
  return (
    <Section title="Trend">
      <button type="button" aria-expanded={isOpen} onClick={() => setIsOpen(!isOpen)}>
        {isOpen ? "Hide the trend" : "Show the trend"}
      </button>
      {isOpen && <TrendView {...props} />}
    </Section>
  );
}
