"""Measures the console on a running cluster: time to the first picture, main-thread time per version, and memory.

python experiments/measure_console.py cluster/clients/viewer.toml [--minutes 30]
"""

import argparse
import json
import shutil
import time

import numpy as np
import psutil
from playwright.sync_api import sync_playwright

from gridtwin.runtime.profile import load_profile

MARK_VERSIONS = """() => new MutationObserver(() => console.timeStamp("version")).observe(
    document.querySelector("[aria-label=Version]"), {characterData: true, subtree: true})"""
WAIT_FOR_PAINT = """() => new Promise((resolve) =>
    requestAnimationFrame(() => requestAnimationFrame(() => resolve(performance.now()))))"""


def open_console(playwright, url):
    """Return a new browser, its page, and the milliseconds from navigation to the painted picture."""
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--enable-unsafe-swiftshader"])
    page = browser.new_page(viewport={"width": 1680, "height": 950})
    page.goto(url)
    page.wait_for_selector("[aria-label=Version]", timeout=120_000)
    return browser, page, round(page.evaluate(WAIT_FOR_PAINT))


def measure_main_thread(browser, page, duration_s):
    """Attribute every main-thread task, whatever its cause, to the version that was displayed when it ended."""
    page.evaluate(MARK_VERSIONS)
    browser.start_tracing(page=page, categories=["disabled-by-default-devtools.timeline", "devtools.timeline"])
    page.wait_for_timeout(1000 * duration_s)
    events = json.loads(browser.stop_tracing())["traceEvents"]
    marks = [event for event in events if event["name"] == "TimeStamp"]
    thread = (marks[0]["pid"], marks[0]["tid"])
    tasks = [e for e in events if e["name"] == "RunTask" and "dur" in e and (e["pid"], e["tid"]) == thread]
    slots = np.searchsorted(sorted(mark["ts"] for mark in marks), [task["ts"] + task["dur"] for task in tasks])
    result = {"versions_per_s": round(len(marks) / duration_s, 1)}
    for name, field in (("cpu", "tdur"), ("wall", "dur")):
        totals_ms = np.bincount(slots, [task.get(field, 0) / 1000 for task in tasks])[1:-1]
        result[f"{name}_ms_p50_p95_max"] = np.percentile(totals_ms, [50, 95, 100]).round(1).tolist()
    return result


def measure_memory(page, session):
    metrics = {item["name"]: item["value"] for item in session.send("Performance.getMetrics")["metrics"]}
    processes = [child for child in psutil.Process().children(recursive=True) if "chrom" in child.name()]
    return {
        "version": int(page.get_by_label("Version", exact=True).inner_text()),
        "status": page.locator(".app").get_attribute("data-status"),
        "page_heap_mib": round(metrics["JSHeapUsedSize"] / 2**20),
        "dom_nodes": int(metrics["Nodes"]),
        "browser_private_mib": round(sum(child.memory_full_info().uss for child in processes) / 2**20),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile")
    parser.add_argument("--minutes", type=int, default=0, help="Sample memory for this long.")
    arguments = parser.parse_args()
    profile = load_profile(arguments.profile)
    url = f"{profile.get_url(profile.addresses[0])}/#token={profile.credential}"
    with sync_playwright() as playwright:
        for _ in range(0 if arguments.minutes else 3):
            browser, page, first_picture_ms = open_console(playwright, url)
            page.wait_for_timeout(3000)
            print(json.dumps({"first_picture_ms": first_picture_ms, **measure_main_thread(browser, page, 15)}))
            browser.close()
        if arguments.minutes:
            _, page, _ = open_console(playwright, url)
            session = page.context.new_cdp_session(page)
            session.send("Performance.enable")
            for minute in range(1, arguments.minutes + 1):
                time.sleep(60)
                print(json.dumps({"minute": minute, **measure_memory(page, session)}), flush=True)


if __name__ == "__main__":
    main()
