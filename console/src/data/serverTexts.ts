/** The server's warnings and problems, which give elements by their IDs. */

import type { ElementKind, GridModel } from "./model";

/** "branch 4", "buses near it, such as [4, 5]", or a word that may be a breaker's ID. */
const MENTION_PATTERN =
  /\b(branch|bus|generator|shunt) (-?\d+)\b(?!\.\d)|\b((branch|bus)es\b[^.[]* such as) \[([-\d, ]+)\]|[^\s,]*[^\s,.:]/gi;

/** Returns `text` with the displayed names of the elements whose IDs it has. `model` is that of the text's version. */
export function addElementNames(model: GridModel, text: string): string {
  const appendName = (mention: string, kind: string, id: string) => {
    const element = model.findElement(kind.toLowerCase() as ElementKind, id);
    const name = element && model.getName(element);
    return name && name.toLowerCase() !== mention.toLowerCase() ? `${mention} (${name})` : mention;
  };
  return text.replace(MENTION_PATTERN, (mention, kind, id, listPrefix, listKind, ids) => {
    const noun = kind?.toLowerCase();
    if (noun === "generator" || noun === "shunt") return `${kind} ${model.describeUnit(noun, id)}`;
    if (kind) return appendName(mention, kind, id);
    if (ids)
      return `${listPrefix} ${ids
        .split(", ")
        .map((item: string) => appendName(item, listKind, item))
        .join(", ")}`;
    // A plain word or number of the sentence may equal a breaker's ID by chance.
    return /^([a-z]+|[\d.-]+)$/i.test(mention) ? mention : appendName(mention, "breaker", mention);
  });
}

/** Every warning of a job but the one about its age is a reason why its result may no longer hold. */
export function hasChangeWarning(warnings: string[]): boolean {
  return warnings.some((warning) => !warning.startsWith("The version is not current"));
}
