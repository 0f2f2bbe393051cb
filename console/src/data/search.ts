/** Finds elements by whatever the console prints for them: a name, an ID, or a kind and an ID. */

import { type ElementKind, type ElementRef, type GridModel } from "./model";

const NAMED_KINDS: ElementKind[] = ["substation", "bus", "branch", "breaker", "gateway"];
const KINDS_BY_NOUN = new Map<string, ElementKind>([
  ...[...NAMED_KINDS, "area" as const].map((kind) => [kind, kind] as const),
  ...["line", "transformer", "coupler"].map((noun) => [noun, "branch"] as const),
]);

export interface SearchResult {
  /** Exact matches, then names that start with the query, then names that contain it. */
  elements: ElementRef[];
  exactCount: number;
}

const textsByModel = new WeakMap<GridModel, [kind: ElementKind, texts: string[]][]>();

function normalize(text: string): string {
  return text.trim().toLowerCase().replace(/[–—−]/g, "-").replace(/\s+/g, " ");
}

function getTexts(model: GridModel): [ElementKind, string[]][] {
  if (!textsByModel.has(model)) {
    const columns = NAMED_KINDS.map((kind): [ElementKind, string[]] => [kind, model.getNames(kind).map(normalize)]);
    textsByModel.set(model, [...columns, ["breaker", model.document.breakers.id.map(normalize)]]);
  }
  return textsByModel.get(model)!;
}

function findById(model: GridModel, query: string): ElementRef[] {
  const [, noun, id] = /^(?:(\p{L}+)\s+)?#?(\S+)$/u.exec(query.trim()) ?? [];
  if (id === undefined) return [];
  if (!noun) return (["bus", "branch"] as const).flatMap((kind) => model.findElement(kind, id) ?? []);
  const kind = KINDS_BY_NOUN.get(noun.toLowerCase());
  const element = kind && model.findElement(kind, id);
  return element && [kind, model.getKindName(element).toLowerCase()].includes(noun.toLowerCase()) ? [element] : [];
}

export function searchElements(model: GridModel, query: string): SearchResult {
  const needle = normalize(query);
  if (!needle) return { elements: [], exactCount: 0 };
  const ranks: ElementRef[][] = [findById(model, query), [], []];
  for (const [kind, texts] of getTexts(model)) {
    texts.forEach((text, index) => {
      const position = text.indexOf(needle);
      if (position < 0) return;
      // The name that parallel circuits share matches each of them exactly.
      const isExact = position === 0 && (text.length === needle.length || /^ #\d+$/.test(text.slice(needle.length)));
      ranks[isExact ? 0 : position === 0 ? 1 : 2].push({ kind, index });
    });
  }
  const seen: Partial<Record<ElementKind, Set<number>>> = {};
  const isNew = ({ kind, index }: ElementRef) => !(seen[kind] ??= new Set()).has(index) && seen[kind].add(index);
  const [exact, ...others] = ranks.map((elements) => elements.filter(isNew));
  return { elements: exact.concat(...others), exactCount: exact.length };
}
