/**
 * Draws lines and markers with three.js, one plain draw call per symbol.
 *
 * Nothing is instanced: a software rasterizer, which remote desktops fall back to, pays per instance as for a whole
 * draw call (journal/console-rendering.md).
 */

import {
  BufferAttribute,
  BufferGeometry,
  Camera,
  CanvasTexture,
  DataTexture,
  DoubleSide,
  FloatType,
  GLSL3,
  type IUniform,
  LinearFilter,
  Mesh,
  Points,
  RawShaderMaterial,
  RGFormat,
  Scene,
  Vector2,
  Vector3,
  WebGLRenderer,
} from "three";
import type { View } from "./messages";
import { Colors, LINE_STYLES, type LineStyle, type MapGeometry, MARKER_STYLES, type MarkerStyle } from "./symbols";

const ICON_PIXELS = 48;
const TEXTURE_WIDTH = 2048;
/** A marker reaches its largest size when a typical line is this many pixels long. */
const FULL_SIZE_SPACING_PIXELS = 70;

const PROJECTION = `
  precision highp float;
  uniform vec2 center, halfViewport;
  uniform float pixelsPerKm, pixelRatio;
  uniform float sizeFraction;
  vec2 projectToPixels(vec2 position) { return (position - center) * pixelsPerKm; }`;

// Each segment is two triangles, whose vertices look up their end points by index.
const LINE_VERTEX_SHADER = `${PROJECTION}
  uniform highp sampler2D points;
  uniform int segmentCount;
  uniform float width;
  out float offset, travel;
  flat out float zoomedWidth;
  vec2 fetchPoint(int index) {
    return projectToPixels(texelFetch(points, ivec2(index % ${TEXTURE_WIDTH}, index / ${TEXTURE_WIDTH}), 0).xy);
  }
  void main() {
    int segment = gl_VertexID / 6, corner = gl_VertexID % 6;
    vec2 start = fetchPoint(segment), end = fetchPoint(segmentCount + segment);
    vec2 direction = (end - start) / max(distance(start, end), 1e-6);
    zoomedWidth = width + 1.0 * min(sizeFraction, 1.0);
    offset = (float(corner & 1) - 0.5) * (zoomedWidth + 1.0 / pixelRatio);
    bool isAtEnd = corner == 2 || corner == 4 || corner == 5;
    travel = isAtEnd ? distance(start, end) : 0.0;
    vec2 pixel = (isAtEnd ? end : start) + offset * vec2(-direction.y, direction.x);
    gl_Position = vec4(pixel / halfViewport, 0.0, 1.0);
  }`;

const LINE_FRAGMENT_SHADER = `
  precision highp float;
  uniform vec3 color;
  uniform float pixelRatio;
  uniform vec2 dashes;
  in float offset, travel;
  flat in float zoomedWidth;
  out vec4 fragment;
  void main() {
    float coverage = min(1.0, (0.5 * zoomedWidth - abs(offset)) * pixelRatio + 0.5);
    fragment = vec4(color, mod(travel, dashes.x + dashes.y) <= dashes.x ? coverage : 0.0);
  }`;

const MARKER_VERTEX_SHADER = `${PROJECTION}
  uniform vec2 sizeRange;
  in vec2 location;
  out float opacity;
  void main() {
    gl_Position = vec4(projectToPixels(location) / halfViewport, 0.0, 1.0);
    float size = clamp(sizeFraction * sizeRange.y, sizeRange.x, sizeRange.y);
    gl_PointSize = pixelRatio * size;
    // Thousands of normal buses must not compete with an alarm when the whole grid is in view.
    opacity = min(1.0, 0.3 + 0.18 * size);
  }`;

const MARKER_FRAGMENT_SHADER = `
  precision mediump float;
  uniform sampler2D icon;
  in float opacity;
  out vec4 fragment;
  void main() { fragment = opacity * texture(icon, gl_PointCoord, -0.5); }`;

function parseColor(color: string): Vector3 {
  const number = parseInt(color.slice(1), 16);
  return new Vector3(number >> 16, (number >> 8) & 255, number & 255).divideScalar(255);
}

function createIcon({ color, outline, isHollow, glyph }: MarkerStyle) {
  const canvas = new OffscreenCanvas(ICON_PIXELS, ICON_PIXELS);
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  context.lineCap = context.lineJoin = "round";
  context.scale(ICON_PIXELS / 26, ICON_PIXELS / 26);
  context.translate(1, 1);
  context.fillStyle = isHollow ? "#fff" : color;
  context.strokeStyle = color;
  context.lineWidth = isHollow ? 3.5 : 1;
  context.fill(new Path2D(outline));
  context.stroke(new Path2D(outline));
  context.strokeStyle = isHollow ? color : "#fff";
  context.lineWidth = 2.4;
  context.stroke(new Path2D(glyph));
  return Object.assign(new CanvasTexture(canvas), { flipY: false, premultiplyAlpha: true, magFilter: LinearFilter });
}

/** Returns a capacity with room to grow, so that most updates reuse their GPU memory. */
function chooseCapacity(length: number): number {
  return 2 * TEXTURE_WIDTH * Math.ceil((1.25 * length) / (2 * TEXTURE_WIDTH));
}

interface Drawable {
  object: Mesh<BufferGeometry, RawShaderMaterial> | Points<BufferGeometry, RawShaderMaterial>;
  positions?: Float32Array;
}

export class MapScene {
  private readonly canvas = new OffscreenCanvas(1, 1);
  private readonly renderer = new WebGLRenderer({ canvas: this.canvas, depth: false });
  private readonly scene = new Scene();
  private readonly camera = new Camera();
  private readonly drawables = new Map<string, Drawable>();
  private readonly view = {
    center: { value: new Vector2() },
    halfViewport: { value: new Vector2() },
    pixelsPerKm: { value: 1 },
    pixelRatio: { value: 1 },
    sizeFraction: { value: 1 },
  };

  /** Throws if the browser has no WebGL 2. */
  constructor() {
    this.renderer.setClearColor(Colors.background);
    this.renderer.sortObjects = false;
    this.renderer.debug.checkShaderErrors = false;
  }

  get isLost(): boolean {
    return this.renderer.getContext().isContextLost();
  }

  /** Returns the finished frame, or undefined if the context is lost. */
  draw(geometry: MapGeometry, view: View, spacingKm: number): ImageBitmap | undefined {
    const positions: Record<string, Float32Array | undefined> = geometry;
    for (const [name, style] of Object.entries<LineStyle>(LINE_STYLES)) this.setLines(name, positions[name], style);
    for (const [name, style] of Object.entries<MarkerStyle>(MARKER_STYLES))
      this.setMarkers(name, positions[name], style);
    this.setView(view, spacingKm);
    this.renderer.render(this.scene, this.camera);
    // Reading a pixel waits for the frame here. Otherwise the page's thread would wait when it shows the frame.
    const context = this.renderer.getContext();
    context.readPixels(0, 0, 1, 1, context.RGBA, context.UNSIGNED_BYTE, new Uint8Array(4));
    return this.isLost ? undefined : this.canvas.transferToImageBitmap();
  }

  private setView({ center, pixelsPerKm, size: [width, height], pixelRatio }: View, spacingKm: number): void {
    const { view, renderer } = this;
    const halfViewport = new Vector2(width / 2, height / 2);
    if (!halfViewport.equals(view.halfViewport.value) || view.pixelRatio.value !== pixelRatio) {
      renderer.setDrawingBufferSize(width, height, pixelRatio);
    }
    view.center.value.fromArray(center);
    view.halfViewport.value = halfViewport;
    view.pixelsPerKm.value = pixelsPerKm;
    view.pixelRatio.value = pixelRatio;
    view.sizeFraction.value = (spacingKm * pixelsPerKm) / FULL_SIZE_SPACING_PIXELS;
  }

  /** `positions` has the (x, y) pairs of all starts followed by those of all ends. */
  private setLines(id: string, positions: Float32Array | undefined, style: LineStyle): void {
    const object = this.prepareUpdate(id, positions, () => {
      const uniforms = {
        color: { value: parseColor(style.color) },
        width: { value: style.width },
        dashes: { value: new Vector2(...(style.dashes ?? [1, 0])) },
      };
      const data = { points: { value: null }, segmentCount: { value: 0 } };
      const material = this.createMaterial(LINE_VERTEX_SHADER, LINE_FRAGMENT_SHADER, { ...uniforms, ...data });
      return new Mesh(new BufferGeometry(), material);
    });
    if (!object || !positions) return;
    const { points, segmentCount } = object.material.uniforms;
    if (!points.value || points.value.image.data.length < positions.length) {
      points.value?.dispose();
      const data = new Float32Array(chooseCapacity(positions.length));
      points.value = new DataTexture(data, TEXTURE_WIDTH, data.length / (2 * TEXTURE_WIDTH), RGFormat, FloatType);
    }
    points.value.image.data.set(positions);
    points.value.needsUpdate = true;
    segmentCount.value = positions.length / 4;
    object.geometry.setDrawRange(0, 6 * segmentCount.value);
  }

  private setMarkers(id: string, positions: Float32Array | undefined, style: MarkerStyle): void {
    const object = this.prepareUpdate(id, positions, () => {
      const uniforms = { icon: { value: null }, sizeRange: { value: new Vector2(...style.size) } };
      const material = this.createMaterial(MARKER_VERTEX_SHADER, MARKER_FRAGMENT_SHADER, uniforms);
      material.premultipliedAlpha = true;
      return new Points(new BufferGeometry(), material);
    });
    if (!object || !positions) return;
    const { geometry, material } = object;
    material.uniforms.icon.value ??= createIcon(style);
    if ((geometry.getAttribute("location")?.array.length ?? 0) < positions.length) {
      geometry.dispose();
      geometry.setAttribute("location", new BufferAttribute(new Float32Array(chooseCapacity(positions.length)), 2));
    }
    geometry.getAttribute("location").array.set(positions);
    geometry.getAttribute("location").needsUpdate = true;
    geometry.setDrawRange(0, positions.length / 2);
  }

  /** Returns the symbol's object if `positions` must be uploaded to it. */
  private prepareUpdate(id: string, positions: Float32Array | undefined, createObject: () => Drawable["object"]) {
    if (!this.drawables.has(id)) {
      const object = Object.assign(createObject(), { frustumCulled: false, visible: false });
      this.scene.add(object);
      this.drawables.set(id, { object });
    }
    const drawable = this.drawables.get(id)!;
    if (drawable.positions === positions) return undefined;
    drawable.positions = positions;
    drawable.object.visible = Boolean(positions?.length);
    return drawable.object.visible ? drawable.object : undefined;
  }

  private createMaterial(vertexShader: string, fragmentShader: string, uniforms: Record<string, IUniform>) {
    return new RawShaderMaterial({
      glslVersion: GLSL3,
      vertexShader,
      fragmentShader,
      uniforms: { ...this.view, ...uniforms },
      transparent: true,
      depthTest: false,
      side: DoubleSide,
      forceSinglePass: true,
    });
  }
}
