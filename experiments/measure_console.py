"""Measures the console on a running cluster: time to the first picture, main-thread time per version, and memory.

python experiments/measure_console.py cluster/clients/viewer.toml [--minutes 30]

It speaks the DevTools protocol itself, because Playwright copies every WebSocket message on the page's main thread.
"""

import argparse
import asyncio
import contextlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from gridtwin.runtime.profile import load_profile

FLAGS = (
    "--headless --no-sandbox --disable-background-networking --disable-component-update --no-first-run "
    "--enable-unsafe-swiftshader --window-size=1680,1090 --remote-debugging-port=0"
)
TRACE_DURATION_S = 15
WATCH_VERSIONS = """
    let shownVersion;
    window.firstPicture = new Promise((resolve) => new MutationObserver(() => {
        const version = document.querySelector("[aria-label=Version]")?.textContent;
        if (version === shownVersion) return;
        if (!shownVersion) requestAnimationFrame(() => setTimeout(() => resolve(performance.now())));
        shownVersion = version;
        console.timeStamp("version");
    }).observe(document, {childList: true, characterData: true, subtree: true}));"""


class Page:
    def __init__(self, socket):
        self.trace_events = []
        self._socket = socket

    async def call(self, method, until=None, **parameters):
        """Return the result, after the event named `until` if that is given."""
        await self._socket.send_json({"id": 1, "method": method, "params": parameters})
        async for frame in self._socket:
            message = frame.json()
            if message.get("method") == "Tracing.dataCollected":
                self.trace_events += message["params"]["value"]
            if message.get("method") == until:
                return message.get("result")

    async def evaluate(self, expression):
        reply = await self.call("Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True)
        return reply["result"]["value"]


@contextlib.asynccontextmanager
async def open_console(url):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        command = [shutil.which("chromium"), *FLAGS.split(), f"--user-data-dir={directory}", "about:blank"]
        browser = await asyncio.create_subprocess_exec(*command, stderr=subprocess.DEVNULL)
        try:
            await asyncio.sleep(4)
            port = Path(directory, "DevToolsActivePort").read_text().split()[0]
            async with aiohttp.ClientSession() as session:
                targets = await (await session.get(f"http://127.0.0.1:{port}/json")).json()
                target = next(target for target in targets if target["type"] == "page")
                page = Page(await session.ws_connect(target["webSocketDebuggerUrl"], max_msg_size=0))
                await page.call("Page.enable")
                await page.call("Page.addScriptToEvaluateOnNewDocument", source=WATCH_VERSIONS)
                await page.call("Page.navigate", until="Page.loadEventFired", url=url)
                yield page
        finally:
            browser.terminate()
            await browser.wait()


async def measure_main_thread(page):
    """Return percentiles 50, 95 and 100 of wall time on the main thread, in milliseconds.

    `apply` is the task that shows a version plus the style, layout and paint that follow it. `all` is every task
    from one displayed version to the next, which adds receiving, acknowledging, timers and garbage collection.
    """
    await page.call("Tracing.start", categories="-*,disabled-by-default-devtools.timeline,devtools.timeline")
    await asyncio.sleep(TRACE_DURATION_S)
    await page.call("Tracing.end", until="Tracing.tracingComplete")
    marks = [event for event in page.trace_events if event["name"] == "TimeStamp"]
    thread = (marks[0]["pid"], marks[0]["tid"])
    events = sorted((e for e in page.trace_events if (e["pid"], e["tid"]) == thread), key=lambda event: event["ts"])
    starts, durations = np.array([(e["ts"], e["dur"]) for e in events if e["name"] == "RunTask" and "dur" in e]).T
    mark_times = np.sort([mark["ts"] for mark in marks])[1:]  # The trace may lack the task of the first.
    paint_times = np.array([event["ts"] for event in events if event["name"] == "PrePaint"])
    apply_tasks = np.searchsorted(starts, mark_times, side="right") - 1
    paint_tasks = np.searchsorted(starts, paint_times[np.searchsorted(paint_times, mark_times[:-1])], side="right") - 1
    samples = {
        "apply": durations[apply_tasks[:-1]] + durations[paint_tasks],
        "all": np.add.reduceat(durations, apply_tasks)[:-1],
    }
    result = {name: np.percentile(values / 1000, [50, 95, 100]).round(1).tolist() for name, values in samples.items()}
    return {"versions_per_s": round(len(marks) / TRACE_DURATION_S, 1), **result}


async def measure_memory(page):
    metrics = {item["name"]: item["value"] for item in (await page.call("Performance.getMetrics"))["metrics"]}
    private_bytes = 0
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            private_bytes += process.memory_full_info().uss
    return {
        "version": await page.evaluate("shownVersion"),
        "status": await page.evaluate("document.querySelector('.app').dataset.status"),
        "page_heap_mib": round(metrics["JSHeapUsedSize"] / 2**20),
        "dom_nodes": metrics["Nodes"],
        "browser_private_mib": round(private_bytes / 2**20),
    }


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile")
    parser.add_argument("--minutes", type=int, default=0, help="Sample memory for this long instead.")
    arguments = parser.parse_args()
    profile = load_profile(arguments.profile)
    for _ in range(1 if arguments.minutes else 3):
        async with open_console(f"{profile.get_url(profile.addresses[0])}/#token={profile.credential}") as page:
            first_picture_ms = round(await page.evaluate("firstPicture"))
            await page.call("Performance.enable")
            await asyncio.sleep(3)
            if not arguments.minutes:
                print(json.dumps({"first_picture_ms": first_picture_ms, **await measure_main_thread(page)}), flush=True)
            for minute in range(1, arguments.minutes + 1):
                await asyncio.sleep(60)
                print(json.dumps({"minute": minute, **await measure_memory(page)}), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
