/** Keeps unsent work across a reload of the tab. */

import type { Session } from "./api";

function getStorageKey({ name }: Session, kind: string): string {
  return `gridtwin draft 1 ${kind} ${name}`;
}

/** A browser may refuse its storage, and the draft then lasts only as long as the page. */
export function saveDraft(session: Session, kind: string, draft: object): void {
  try {
    sessionStorage.setItem(getStorageKey(session, kind), JSON.stringify(draft));
  } catch (error) {
    console.warn(`The ${kind} draft was not saved.`, error);
  }
}

export function loadDraft<T>(session: Session, kind: string): T | undefined {
  try {
    return JSON.parse(sessionStorage.getItem(getStorageKey(session, kind)) ?? "null") ?? undefined;
  } catch {
    return undefined;
  }
}
