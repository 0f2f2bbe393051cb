/** Data that is fetched beside the picture, and must never look more current than it is. */

import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { readMonotonicClockS, STALE_AFTER_S } from "../data/update";
import { formatDuration } from "../format";
import type { Store } from "../store";
import { Note } from "./common";

const WARNING_POLL_INTERVAL_MS = 3000;

export interface Loaded<T> {
  value?: T;
  error?: string;
  /** Since `value` was requested. */
  ageS: number;
  /** The last refresh of `value` has failed, or is overdue. */
  isOutdated: boolean;
  reload(): void;
}

/**
 * Calls `load` whenever `key` changes, and again `intervalMs` after each result. A failure keeps the value, so that
 * what an operator is typing beside it stays; `LoadedContent` then marks it as outdated.
 */
export function useLoaded<T>(key: string, load: () => Promise<T>, intervalMs?: number): Loaded<T> {
  const [result, setResult] = useState<{ key?: string; value?: T; error?: string; requestedAtS?: number }>({});
  const [reloadCount, setReloadCount] = useState(0);
  const latestLoad = useRef(load);
  latestLoad.current = load;
  useEffect(() => {
    let [isCancelled, timer] = [false, 0];
    const poll = async () => {
      const requestedAtS = readMonotonicClockS();
      const outcome = await latestLoad.current().then(
        (value) => ({ value, requestedAtS, error: undefined }),
        (error: Error) => ({ error: error.message }),
      );
      if (isCancelled) return;
      setResult((previous) => ({ ...(previous.key === key ? previous : {}), key, ...outcome }));
      if (intervalMs) timer = window.setTimeout(poll, intervalMs);
    };
    void poll();
    return () => {
      isCancelled = true;
      clearTimeout(timer);
    };
  }, [key, reloadCount, intervalMs]);
  const { value, error, requestedAtS } = result.key === key ? result : ({} as typeof result);
  const ageS = requestedAtS === undefined ? 0 : readMonotonicClockS() - requestedAtS;
  const isOutdated = value !== undefined && Boolean(error || (intervalMs && ageS > intervalMs / 1000 + STALE_AFTER_S));
  return { value, error, ageS, isOutdated, reload: () => setReloadCount((count) => count + 1) };
}

/** Returns the warnings of the finished job at `path`, which keep changing while its result is on the screen. */
export function useJobWarnings(store: Store, path?: string): Loaded<string[]> {
  const load = async () => (path ? (await store.api.getJson<{ warnings: string[] }>(path)).warnings : []);
  return useLoaded(path ?? "", load, path ? WARNING_POLL_INTERVAL_MS : 0);
}

export function LoadError({ loaded, subject }: { loaded: Loaded<unknown>; subject: string }) {
  const { error, isOutdated, ageS, reload } = loaded;
  if (!error && !isOutdated) return null;
  const consequence = isOutdated ? `refreshed. What is shown is ${formatDuration(ageS)} old` : "loaded";
  return (
    <Note isError>
      {`${subject} could not be ${consequence}. ${error ?? "The server has not answered."} `}
      <button type="button" class="link" onClick={reload}>
        Try again
      </button>
    </Note>
  );
}

/** Renders the value once there is one. An empty list therefore never stands for a failure. */
export function LoadedContent<T>(props: { loaded: Loaded<T>; subject: string; children(value: T): ComponentChildren }) {
  const { loaded, subject, children } = props;
  return (
    <>
      <LoadError loaded={loaded} subject={subject} />
      {loaded.value === undefined ? (
        !loaded.error && <Note>Loading…</Note>
      ) : (
        <div class={loaded.isOutdated ? "stack outdated" : "stack"}>{children(loaded.value)}</div>
      )}
    </>
  );
}

/** Returns the error of a command, and a function that sets it. Once its form is gone, the page shows the error. */
export function useCommandError(store: Store, subject: string): [string | undefined, (error?: Error) => void] {
  const [message, setMessage] = useState<string>();
  const isMounted = useRef(true);
  useLayoutEffect(() => () => void (isMounted.current = false), []);
  const setError = (error?: Error) => {
    if (isMounted.current) setMessage(error && `Not confirmed: ${error.message}`);
    else if (error) store.update({ error: `Not confirmed (${subject}): ${error.message}` });
  };
  return [message, setError];
}
