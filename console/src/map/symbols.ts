/** Every line style and marker of the map. Colour is reserved for what is abnormal, and never the only difference. */

export type Layer = "voltage" | "loading" | "labels";
export const LAYER_TITLES: Record<Layer, string> = { voltage: "Voltage", loading: "Loading", labels: "Labels" };

export const Colors = {
  background: "#e6e9ec",
  quiet: "#9aa3ac",
  normal: "#66707b",
  dead: "#0b0d10",
  alarm: "#d11a2a",
  warning: "#d98200",
  unknown: "#a31fb3",
  inferred: "#3f88c5",
  manual: "#0057d9",
  simulated: "#007d73",
};

export interface LineStyle {
  title: string;
  color: string;
  width: number;
  /** The lengths of a dash and of a gap, in pixels. */
  dashes?: [number, number];
  /** By default, all. */
  layers?: Layer[];
}

/** In drawing order. */
export const LINE_STYLES = {
  selection: { title: "", color: "#7fb8ff", width: 9 },
  staleArea: { title: "", color: Colors.alarm, width: 2 },
  simulatedOutage: { title: "", color: Colors.simulated, width: 7 },
  line: { title: "", color: "#b3bac2", width: 0.6 },
  backbone: { title: "Branch in service", color: "#98a1ab", width: 1.1, layers: ["voltage", "loading"] },
  observedLine: { title: "Flow observed", color: Colors.quiet, width: 1.5, layers: ["labels"] },
  inferredLine: { title: "Flow inferred", color: Colors.inferred, width: 0.8, layers: ["labels"] },
  busyLine: { title: "Loading 60 to 85%", color: "#6f8fb0", width: 2.4, layers: ["loading"] },
  heavyLine: { title: "Loading 85 to 100%", color: Colors.warning, width: 3, layers: ["loading"] },
  openLine: { title: "Open or de-energized", color: Colors.dead, width: 1.1, dashes: [11, 4] },
  unknownLine: {
    title: "Flow unknown",
    color: Colors.unknown,
    width: 1.3,
    dashes: [3, 3],
  },
  overloadedLine: { title: "Loading over 100%", color: Colors.alarm, width: 4.5 },
} satisfies Record<string, LineStyle>;

/** SVG paths in a 24 by 24 box. */
const CIRCLE = "M12 3a9 9 0 1 0 0 18a9 9 0 1 0 0-18z";
const SQUARE = "M3 3h18v18H3z";
const DIAMOND = "M12 1l11 11l-11 11L1 12z";
const DOWN = "M2 4h20L12 22z";
const UP = "M2 20h20L12 2z";
const OCTAGON = "M8 2h8l6 6v8l-6 6H8l-6-6V8z";
const QUESTION = "M9 9.5c0-4 6-4 6 0c0 2-3 2-3 4.5M12 17v.5";
const EXCLAMATION = "M12 6.5v7M12 17v.5";
const CROSS = "M8 8l8 8M16 8l-8 8";

export interface MarkerStyle {
  title: string;
  color: string;
  outline: string;
  isHollow?: boolean;
  glyph?: string;
  /** The smallest and largest size in pixels. */
  size: [number, number];
  layers?: Layer[];
}

export const MARKER_STYLES = {
  highlight: {
    title: "Measured by the selected gateway",
    color: "#7fb8ff",
    outline: CIRCLE,
    size: [16, 30],
    layers: [],
  },
  revised: {
    title: "Revised since it was shown",
    color: "#8fb8f2",
    outline: "M12 1l9.5 5.5v11L12 23l-9.5-5.5v-11z",
    size: [9, 26],
    layers: [],
  },
  observedBus: { title: "Voltage observed", color: Colors.normal, outline: CIRCLE, size: [1, 11] },
  earlierBus: {
    title: "Voltage within limits before the actions",
    color: Colors.quiet,
    outline: CIRCLE,
    size: [1, 8],
    layers: [],
  },
  inferredBus: {
    title: "Voltage inferred",
    color: Colors.normal,
    outline: CIRCLE,
    isHollow: true,
    size: [1, 11],
    layers: ["voltage", "loading"],
  },
  markedInferredBus: {
    title: "Voltage inferred",
    color: Colors.inferred,
    outline: CIRCLE,
    isHollow: true,
    size: [3, 12],
    layers: ["labels"],
  },
  lowBus: {
    title: "Voltage near its lower limit",
    color: Colors.warning,
    outline: DOWN,
    isHollow: true,
    size: [7, 15],
    layers: ["voltage"],
  },
  highBus: {
    title: "Voltage near its upper limit",
    color: Colors.warning,
    outline: UP,
    isHollow: true,
    size: [7, 15],
    layers: ["voltage"],
  },
  unknownBreaker: {
    title: "Breaker unknown",
    color: Colors.unknown,
    outline: SQUARE,
    isHollow: true,
    glyph: QUESTION,
    size: [3, 14],
    layers: ["labels"],
  },
  unknownBus: { title: "Voltage unknown", color: Colors.unknown, outline: DIAMOND, glyph: QUESTION, size: [6, 19] },
  deadBus: { title: "De-energized", color: Colors.dead, outline: SQUARE, glyph: CROSS, size: [7, 16] },
  undervoltage: { title: "Undervoltage", color: Colors.alarm, outline: DOWN, size: [11, 19] },
  overvoltage: { title: "Overvoltage", color: Colors.alarm, outline: UP, size: [11, 19] },
  overload: { title: "Overload", color: Colors.alarm, outline: OCTAGON, glyph: EXCLAMATION, size: [14, 21] },
  conflict: {
    title: "Breaker report contradicted",
    color: Colors.warning,
    outline: SQUARE,
    glyph: EXCLAMATION,
    size: [13, 19],
  },
  override: {
    title: "Crew report",
    color: Colors.manual,
    outline: SQUARE,
    glyph: "M7.5 17V7l4.5 6l4.5-6v10",
    size: [14, 19],
  },
  simulatedLoss: {
    title: "Simulated: loses supply",
    color: Colors.simulated,
    outline: SQUARE,
    glyph: CROSS,
    size: [9, 17],
    layers: [],
  },
  simulatedShedding: {
    title: "Simulated: sheds load",
    color: Colors.simulated,
    outline: SQUARE,
    isHollow: true,
    size: [7, 15],
    layers: [],
  },
  simulatedTrip: {
    title: "Simulated: branch opens",
    color: Colors.simulated,
    outline: OCTAGON,
    glyph: "M14 5.5l-5 7h6l-5 6",
    size: [20, 24],
    layers: [],
  },
} satisfies Record<string, MarkerStyle>;

export type LineName = keyof typeof LINE_STYLES;
export type MarkerName = keyof typeof MARKER_STYLES;
/** The symbols that the page draws; the decoder thread draws the others. */
export const OVERLAY_NAMES: (LineName | MarkerName)[] = ["selection", "highlight", "staleArea"];
/** For a marker, its (x, y) pairs. For a line style, the pairs of all starts followed by those of all ends. */
export type MapGeometry = Partial<Record<LineName | MarkerName, Float32Array>>;
