/** Finds elements by whatever the console prints for them: a name, an ID, or a kind and an ID. */

import type { ElementKind, ElementRef, GridModel } from "./model";

const INDEX_DELAY_MS = 300;
const MAX_REVERSAL_COUNT = 4;
const NAMED_KINDS: ElementKind[] = ["substation", "bus", "branch", "breaker", "gateway"];
const KINDS_BY_NOUN = new Map<string, ElementKind>([
  ...[...NAMED_KINDS, "area" as const].map((kind) => [kind, kind] as const),
  ...["line", "transformer", "coupler", "switch"].map((noun) => [noun, "branch"] as const),
  ["disconnector", "breaker"],
]);

export interface SearchResult {
  /** Exact matches, then names that start with the query, then names that contain it. */
  elements: ElementRef[];
  exactCount: number;
}

/** The normalized names of one kind as one text, so that a search is one scan. */
interface Column {
  kind: ElementKind;
  text: string;
  /** The offset of each name, and the text's length plus 1. */
  starts: number[];
}

const SEPARATOR = "\0";
const columnsByModel = new WeakMap<GridModel, Column[]>();

function normalize(text: string): string {
  return text
    .toLowerCase()
    .replace(/[–—−]/g, "-")
    .replace(/\s{2,}|[^\S ]/g, " ");
}

function createColumn(kind: ElementKind, names: string[]): Column {
  const text = normalize(names.map((name) => name.replaceAll(SEPARATOR, " ")).join(SEPARATOR));
  const starts = [0];
  for (let end = text.indexOf(SEPARATOR); end >= 0; end = text.indexOf(SEPARATOR, end + 1)) starts.push(end + 1);
  starts.push(text.length + 1);
  return { kind, text, starts };
}

/** Indexes one more column. Returns false once all of them are indexed. */
function extendIndex(model: GridModel): boolean {
  const columns = columnsByModel.get(model) ?? [];
  columnsByModel.set(model, columns);
  const { buses, branches, breakers } = model.document;
  const sources: [ElementKind, string[]?][] = [
    ...NAMED_KINDS.map((kind): [ElementKind] => [kind]),
    ["breaker", breakers.id],
    ["bus", buses.source_id ?? []],
    ["branch", branches.source_id ?? []],
  ];
  if (columns.length === sources.length) return false;
  const [kind, texts] = sources[columns.length];
  columns.push(createColumn(kind, texts ?? model.getNames(kind)));
  return true;
}

/** Builds the index in separate tasks, so that the first keystroke does not wait for all of it. */
export function prepareSearch(model: GridModel): void {
  setTimeout(() => extendIndex(model) && prepareSearch(model), INDEX_DELAY_MS);
}

function findById(model: GridModel, query: string): ElementRef[] {
  const [, noun, id] = /^(?:(\p{L}+)\s+)?#?(\S+)$/u.exec(query.trim()) ?? [];
  if (id === undefined) return [];
  if (!noun) return (["bus", "branch"] as const).flatMap((kind) => model.findElement(kind, id) ?? []);
  const kind = KINDS_BY_NOUN.get(noun.toLowerCase());
  const element = kind && model.findElement(kind, id);
  return element && [kind, model.getKindName(element).toLowerCase()].includes(noun.toLowerCase()) ? [element] : [];
}

/** A branch's name may have its ends in either order. */
function listReversals(needle: string): string[] {
  return [...needle.matchAll(/ ?- ?/g)].slice(0, MAX_REVERSAL_COUNT).flatMap(({ 0: dash, index }) => {
    const [first, second] = [needle.slice(0, index), needle.slice(index + dash.length)];
    return first && second ? [`${second} - ${first}`, `${second}-${first}`] : [];
  });
}

/** Appends to the exact matches, the prefixes and the others. */
function addMatches({ kind, text, starts }: Column, needle: string, ranks: ElementRef[][]): void {
  for (let index = 0, offset = text.indexOf(needle); offset >= 0; offset = text.indexOf(needle, starts[index + 1])) {
    while (starts[index + 1] <= offset) index++;
    // The name that parallel circuits share matches each of them exactly.
    const isPrefix = offset === starts[index];
    const isExact = isPrefix && /^( #\d+)?$/.test(text.slice(offset + needle.length, starts[index + 1] - 1));
    ranks[isExact ? 0 : isPrefix ? 1 : 2].push({ kind, index });
  }
}

function findByAlarmName(model: GridModel, needle: string): ElementRef[] {
  const names = model.listAlarmBreakerNames();
  return names.flatMap((name, index) => (normalize(name) === needle ? [{ kind: "breaker", index } as const] : []));
}

export function searchElements(model: GridModel, query: string): SearchResult {
  const needle = normalize(query).replaceAll(SEPARATOR, " ").trim();
  if (!needle) return { elements: [], exactCount: 0 };
  while (extendIndex(model));
  const idMatches = findById(model, query);
  const ranks: ElementRef[][] = [[...idMatches], [], []];
  for (const column of columnsByModel.get(model)!) {
    for (const text of column.kind === "branch" ? [needle, ...listReversals(needle)] : [needle])
      addMatches(column, text, ranks);
  }
  if (!ranks.flat().length && needle.includes(": ")) ranks[0].push(...findByAlarmName(model, needle));
  const seen: Partial<Record<ElementKind, Set<number>>> = {};
  const isNew = ({ kind, index }: ElementRef) => !(seen[kind] ??= new Set()).has(index) && seen[kind].add(index);
  const [exact, ...others] = ranks.map((elements) =>
    elements.map((element) => (idMatches.includes(element) ? element : model.resolveSwitch(element))).filter(isNew),
  );
  return { elements: exact.concat(...others), exactCount: exact.length };
}
