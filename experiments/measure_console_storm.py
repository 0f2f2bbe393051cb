"""Measures the console through a scenario's traffic, on a model whose ratings overload thousands of branches.

python -m experiments.measure_console_storm scenarios/storm.toml [--overload-count 5500]

A script in the page repeats an operator's actions. An action's time runs from its event to the next painted frame.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from experiments.measure_console import measure_main_thread, open_console
from gridtwin.cli.credentials import RoleName, issue_credential
from gridtwin.client.operator import OperatorClient
from gridtwin.cluster.initialization import get_profile_path, initialize_cluster
from gridtwin.cluster.supervisor import Supervisor
from gridtwin.model.assembly import build_system
from gridtwin.model.power_flow import solve_power_flow
from gridtwin.model.times import get_system_time_us
from gridtwin.runtime.launcher import bind_to_parent, get_module_command
from gridtwin.runtime.profile import load_profile
from gridtwin.simulator.deployment import get_cluster_settings, get_layout
from gridtwin.simulator.preparation import load_scenario_system
from gridtwin.simulator.scenario import load_scenario
from gridtwin.verification.bench import prepare_run

SEED = 1
CONNECT_TIME_S = 15
POLLING_CLIENT_COUNT = 89
OPERATE = """async (durationS) => {
    const samples = {}, record = (name, value) => (samples[name] ??= []).push(value);
    new PerformanceObserver((list) => list.getEntries().forEach((entry) => record("long_task_ms", entry.duration)))
        .observe({type: "longtask"});
    const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
    const find = (selector, text) =>
        [...document.querySelectorAll(selector)].find((e) => e.textContent.startsWith(text));
    const act = async (name, action) => {
        const startMs = performance.now();
        action();
        await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
        record(`${name}_ms`, performance.now() - startMs);
        record("age_s", parseFloat(document.querySelector("[aria-label=Age]").textContent));
        record("is_not_live", Number(document.querySelector(".app").dataset.status !== "live"));
        record("is_list_stale", Number(find("[role=tab]", "Alarms").textContent.includes("?")));
        await sleep(300);
    };
    const search = document.querySelector("[aria-label=Search]");
    const type = (text) => { search.value = text; search.dispatchEvent(new Event("input")); };
    for (const endMs = performance.now() + 1000 * durationS; performance.now() < endMs; ) {
        await act("tab", () => find("[role=tab]", "Alarms").click());
        await act("open", () => document.querySelector("[role=list] > .more").click());
        await act("open", () => document.querySelector(".alarm-text[aria-expanded=false]").click());
        await act("select", () => document.querySelector(".alarm-members .alarm-text").click());
        const button = find(".alarm-members button", "Ack"), startMs = performance.now();
        if (button) {
            button.click();
            const isPending = () => button.isConnected && button.textContent === "Ack";
            while (isPending() && performance.now() < startMs + 5000) await sleep(5);
            record("acknowledged_ms", performance.now() - startMs);
        }
        await act("search", () => type("ham"));
        type("");
        for (const name of ["Grid", "Telemetry"]) await act("tab", () => find("[role=tab]", name).click());
    }
    return samples;
}"""


def overload_branches(system, count):
    grid = system.grid
    flow_mva = np.abs(solve_power_flow(grid).from_power_mva)
    rows = np.random.default_rng(SEED).choice(np.flatnonzero(flow_mva > np.median(flow_mva)), count, replace=False)
    rating_mva = grid.branches.rating_mva.copy()
    rating_mva[rows] = flow_mva[rows] / np.linspace(1.05, 1.3, count)
    grid = dataclasses.replace(grid, branches=dataclasses.replace(grid.branches, rating_mva=rating_mva))
    return build_system(grid, system.sensors, system.partition.area_count)


async def poll_alarms(profile, samples):
    """Follow the list as a console does. Each client has its own name, and so its own rate limit."""
    async with OperatorClient(profile, first_node_index=len(profile.credential)) as client:
        revision = None
        while True:
            start_s = time.monotonic()
            listing = await client.list_alarms(after=revision)
            revision = listing.revision
            samples.setdefault("poll_ms", []).append(1000 * (time.monotonic() - start_s))
            samples.setdefault("list_age_s", []).append(listing.age_s or 0)
            await asyncio.sleep(0.7)


def read_render_cpu_time_s():
    """Return the CPU time of the API nodes' child processes, which here only evaluate alarms."""
    children = [
        child for child in psutil.Process().children(recursive=True) if "render_process" in " ".join(child.cmdline())
    ]
    return sum(sum(child.cpu_times()[:2]) for child in children)


async def measure(supervisor, start_us, end_us):
    profile = load_profile(get_profile_path(supervisor.config_path, "operator"))
    profiles = []
    for index in range(POLLING_CLIENT_COUNT):
        path = get_profile_path(supervisor.config_path, name := f"viewer-{index}")
        await asyncio.to_thread(issue_credential, supervisor.config_path, name, RoleName.VIEWER, path)
        profiles.append(load_profile(path))
    samples = {}
    pollers = [asyncio.create_task(poll_alarms(item, samples)) for item in profiles]
    url = f"{profile.get_url(profile.addresses[0])}/#token={profile.credential}"
    async with open_console(url) as page, OperatorClient(profile) as client:
        await page.evaluate("firstPicture")
        await asyncio.sleep((start_us - get_system_time_us()) / 1e6 + 9)
        samples.clear()
        start_s, start_cpu_s = time.monotonic(), read_render_cpu_time_s()
        first_count = sum(alarm.ended_at is None for alarm in (await client.list_alarms()).alarms)
        result = await measure_main_thread(page)
        samples |= await page.evaluate(f"({OPERATE})({(end_us - get_system_time_us()) / 1e6 - 5})")
        alarms = (await client.list_alarms()).alarms
        cpu_time_s = read_render_cpu_time_s() - start_cpu_s
        result["evaluation_cores"] = round(cpu_time_s / (time.monotonic() - start_s), 2)
        result["active_alarm_counts"] = [first_count, sum(alarm.ended_at is None for alarm in alarms)]
        result["group_count"] = len({alarm.group for alarm in alarms})
        result |= {name: np.percentile(values, [50, 95, 100]).round(1).tolist() for name, values in samples.items()}
    for poller in pollers:
        poller.cancel()
    print(json.dumps(result), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--overload-count", type=int, default=5500)
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    prepare_run(scenario, SEED, print)
    system = overload_branches(load_scenario_system(scenario, SEED), arguments.overload_count)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        config_path = initialize_cluster(directory, system, get_layout(scenario), **get_cluster_settings(scenario))
        supervisor = stack.enter_context(Supervisor(config_path))
        supervisor.wait_until_ready()
        start_us, count = get_system_time_us() + CONNECT_TIME_S * 10**6, scenario.traffic.process_count
        for index in range(count):
            options = ("--config", config_path, "--index", index, "--count", count, "--start-time-us", start_us)
            command = get_module_command("gridtwin", "simulate", arguments.scenario, *options)
            gateways = stack.enter_context(subprocess.Popen(bind_to_parent(command), stdout=subprocess.DEVNULL))
            stack.callback(gateways.kill)
        asyncio.run(measure(supervisor, start_us, start_us + scenario.length_us))


if __name__ == "__main__":
    main()
