"""Steps that act on a cluster and on its Oracle alike."""

import asyncio
import copy
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import aiohttp
import pytest

from gridtwin.client.operator import OperatorClient
from gridtwin.errors import AuthenticationError, InvalidInputError, NotFoundError
from gridtwin.model.times import get_system_time_us, parse_time
from gridtwin.verification.model_edits import EditedModel
from tests.console.field import MARKUP_NAME, find_branch
from tests.operations.oracle import BREAKER_IDS, REMOVABLE_BREAKER_ID, Oracle
from tests.polling import TIMEOUT_S
from tests.rollout.support import run_command, save_model, wait_until

OVERRIDES_PATH = "/v1/overrides"
OPPOSITES = {"open": "closed", "closed": "open"}


@dataclass
class Operator:
    """`revision`, `alarms` and `reports` are the lists that this operator saw last, which may be outdated."""

    name: str
    profile_path: Path | None = field(default=None, repr=False)
    revision: int = 0
    alarms: dict = field(default_factory=dict, repr=False)
    reports: dict = field(default_factory=dict, repr=False)


async def send_to_node(profile_path, node_index, method, path, body=None):
    """Return the HTTP status, without failover or a timeout. A closed connection counts as 503."""
    async with OperatorClient(profile_path) as client:
        try:
            async with client.session.request(method, client.urls[node_index] + path, json=body) as response:
                return response.status
        except aiohttp.ClientError:
            return 503


class Workload:
    def __init__(self, supervisor, gateways, viewers, generator, directory):
        """`viewers` has one client for each API node."""
        self._supervisor, self._gateways, self._viewers = supervisor, gateways, viewers
        self._generator, self._directory, self._system = generator, directory, gateways.system
        self.oracle = Oracle(self._system)
        self.operators = [Operator(name) for name in ("operator-a", "operator-b", "operator-c")]
        self._is_valid = {}
        """By the path of each profile that has been issued."""
        self._paused_index = None
        self._delayed_copies = []
        self._pending_commands = []
        self._command_count = 0

    def _list_running_indices(self):
        return [index for index in range(len(self._viewers)) if index != self._paused_index]

    def _get_viewer(self):
        return self._viewers[self._list_running_indices()[0]]

    async def wait_for_agreement(self):
        await self.oracle.wait_for_agreement([self._viewers[index] for index in self._list_running_indices()])

    async def refresh_lists(self, operator):
        operator.revision = (await self._get_viewer().list_alarms()).revision
        operator.alarms, operator.reports = copy.deepcopy((self.oracle.alarms.listed, self.oracle.reports.listed))

    async def _wait_for_credentials(self):
        async def has_status(path, index, expected_status):
            return await send_to_node(path, index, "GET", "/v1/session") == expected_status

        for index in self._list_running_indices():
            for path, is_valid in self._is_valid.items():
                await wait_until(partial(has_status, path, index, 200 if is_valid else 401))

    async def _change_credential(self, verb, operator, *options):
        status, output = await run_command("credentials", verb, self._supervisor.config_path, operator.name, *options)
        assert status == 0, output
        if operator.profile_path:
            self._is_valid[operator.profile_path] = False

    async def toggle_credential(self, operator):
        """Revoke a valid credential, or else issue a new one."""
        if self._is_valid.get(operator.profile_path):
            await self._change_credential("revoke", operator)
        else:
            path = self._directory / f"{operator.name}-{len(self._is_valid)}.toml"
            await self._change_credential("issue", operator, "--role=operator", "--output", path)
            operator.profile_path = path
            self._is_valid = self._is_valid | {path: True}
        await self._wait_for_credentials()

    async def _send_command(self, operator, path, body, expected_error=None):
        """Return the response, or None after an expected refusal. A paused node gets a copy, as in a failover."""
        profile_path = operator.profile_path
        expected_error = expected_error if self._is_valid[profile_path] else AuthenticationError
        index = self._generator.randrange(len(self._viewers))
        if expected_error and index == self._paused_index:
            # The paused node would execute its copy when the cause of the refusal may have ended.
            index = self._list_running_indices()[0]
        print(f"  {operator.name} to api-{index}: {path} {body}, {expected_error=}")
        async with OperatorClient(profile_path, first_node_index=index, timeout_s=TIMEOUT_S) as client:
            if expected_error:
                with pytest.raises(expected_error):
                    await client.request("POST", path, body=body)
                return None
            response = await client.request_json("POST", path, body=body)
        if self._paused_index is not None:
            self._delayed_copies.append(self._send_to_paused_node(operator, path, body))
        return response

    def _send_to_paused_node(self, operator, path, body):
        return asyncio.create_task(send_to_node(operator.profile_path, self._paused_index, "POST", path, body))

    async def _create_override(self, breaker_id, **fields):
        created_at = (await self._get_viewer().request_json("GET", "/v1/time"))["time"]
        return {
            "kind": "breaker_position",
            "sensor_id": breaker_id,
            "reason": "test",
            "created_at": created_at,
        } | fields

    async def _create_report(self, breaker_id=None, position=None):
        breaker_id = breaker_id or self._generator.choice(BREAKER_IDS)
        position = position or self._generator.choice(["open", "closed"])
        return await self._create_override(breaker_id, position=position, duration_s=3600)

    async def _submit_override(self, operator, request):
        error = None if self.oracle.reports.is_accepted(request) else InvalidInputError
        error = NotFoundError if self.oracle.is_removed(request["sensor_id"]) else error
        if await self._send_command(operator, OVERRIDES_PATH, request, error):
            self.oracle.reports.apply_request(operator.name, request)

    async def enter_report(self, operator, breaker_id=None, position=None):
        await self._submit_override(operator, await self._create_report(breaker_id, position))

    async def ensure_report(self, breaker_id):
        """Report the true position of `breaker_id`, unless it has a report."""
        if breaker_id not in self.oracle.reports.listed:
            await self.enter_report(self.operators[0], breaker_id, self.oracle.positions[breaker_id])

    async def ensure_contrary_report(self, breaker_id):
        """Report the false position. Before an outage, keep a report that readings have already contradicted."""
        report = self.oracle.reports.listed.get(breaker_id)
        if self.oracle.is_outage or not (report and report.is_disputed):
            await self.enter_report(self.operators[1], breaker_id, OPPOSITES[self.oracle.positions[breaker_id]])

    async def withdraw_report(self, operator):
        breaker_ids = self._generator.sample(BREAKER_IDS, len(BREAKER_IDS))
        breaker_id = max(breaker_ids, key=operator.reports.__contains__)
        seen = operator.reports.get(breaker_id)
        request = await self._create_override(breaker_id, duration_s=0, replaces=seen and seen.created_at)
        await self._submit_override(operator, request)

    def _create_alarm_command(self, verb, operator):
        """Return the path, the body and the operator's copy of the alarm."""
        seen = operator.alarms[sorted(operator.alarms)[int(self._generator.random() * len(operator.alarms))]]
        body = {"ids": [seen.id], "revision": operator.revision}
        if verb == "acknowledge":
            return "/v1/alarms/acknowledge", body, seen
        self._command_count += 1
        body |= {"reason": f"command {self._command_count}", "duration_s": 3600 if verb == "shelve" else 0}
        return "/v1/alarms/shelve", body, seen

    async def send_alarm_command(self, verb, operator):
        path, body, seen = self._create_alarm_command(verb, operator)
        if (changed := await self._send_command(operator, path, body)) is not None:
            is_changed = self.oracle.alarms.apply_command(operator.name, verb, seen)
            print(f"  {verb} {seen}: {is_changed=}")
            # After a failover, the response can be that of the repeated request, which changes nothing.
            assert is_changed or not changed, changed
        for index in self._list_running_indices():
            differences = await self.oracle.compare_alarms(self._viewers[index])
            assert not differences, differences

    async def _wait_for_readings(self):
        """Wait until a version has, from each reporting breaker, a reading that is later than every crew report."""
        start_us = get_system_time_us()

        async def has_readings():
            return all(
                item["last_reported_time"] and parse_time(item["last_reported_time"]) > start_us
                for item in (await self._get_viewer().get_state())["breakers"]
                if item["id"] in BREAKER_IDS and not self.oracle.is_silent(item["id"])
            )

        await wait_until(has_readings)

    async def toggle_breaker(self, breaker_id):
        await self._wait_for_readings()
        positions = self.oracle.positions
        positions[breaker_id] = OPPOSITES[positions[breaker_id]]
        if report := self.oracle.reports.listed.get(breaker_id):
            report.has_later_operation = True
        rows = [row for name, row in self.oracle.sensor_rows.items() if positions[name] == "open"]
        self._gateways.open_branches(self._system.sensors.element_index[rows])

    async def toggle_outage(self):
        """Disconnect the radial breaker's gateway, or reconnect it, which delivers its readings late."""
        await self._wait_for_readings()
        self._gateways.offline_gateways ^= {self.oracle.gateway_index}
        self.oracle.is_outage ^= True

    def _create_model(self, edits):
        grid, sensors = self._system.grid, self._system.sensors
        model = EditedModel(grid, sensors)
        if "remove_sensor" in edits:
            model = model.remove_sensors(sensors.id == REMOVABLE_BREAKER_ID.encode())
        if "reduce_rating" in edits:
            # The loading rises from 115% to 144%. The short line shifts every row and ID, and moves the
            # radial breaker's gateway to another area.
            row = find_branch(self._system, MARKUP_NAME)
            model = model.change_branch(grid.branches.id[row], rating_mva=0.8 * grid.branches.rating_mva[row])
            bus_ids = grid.buses.id[self._system.partition.bus_start[:2]].tolist()
            model = model.add_open_line(0, *bus_ids, reactance_pu=1e-5).renumber_branches()
        return model

    async def toggle_model_edit(self, edit):
        """Apply `edit`, or undo it."""
        self.oracle.edits ^= {edit}
        path = save_model(self._create_model(self.oracle.edits), self._directory / "next")
        apply_model = partial(run_command, "model", "apply", self._supervisor.config_path, "--model", path)
        status, output = await apply_model()
        if self.oracle.is_removed(REMOVABLE_BREAKER_ID) and self.oracle.reports.listed.get(REMOVABLE_BREAKER_ID):
            assert status != 0, output
            assert "--end-overrides" in output, output
            status, output = await apply_model("--end-overrides")
            del self.oracle.reports.listed[REMOVABLE_BREAKER_ID]
        print(output)
        assert status == 0, output

    async def toggle_pause(self):
        await (self._pause_node() if self._paused_index is None else self._resume_node())

    async def _pause_node(self):
        """Pause an API node, and send it a report and an alarm command that no other node gets."""
        self._paused_index = self._generator.randrange(len(self._viewers))
        self._supervisor.pause_node(f"api-{self._paused_index}")
        operator = self.operators[0]
        await self.refresh_lists(operator)
        request, verb = await self._create_report(), self._generator.choice(["acknowledge", "shelve"])
        path, body, seen = self._create_alarm_command(verb, operator)
        print(f"  pending on api-{self._paused_index}: {request}, {path} {body}")
        report_task = self._send_to_paused_node(operator, OVERRIDES_PATH, request)
        alarm_task = self._send_to_paused_node(operator, path, body)

        async def resolve_report():
            status = await report_task
            print(f"  pending report: {status=}")
            if status < 300:
                assert self.oracle.reports.is_accepted(request), request
                self.oracle.reports.apply_request(operator.name, request)
            elif status == 503:
                # The report may be in force. In either case, it must not be after a later withdrawal.
                await self._submit_override(operator, await self._create_override(request["sensor_id"], duration_s=0))

        async def resolve_alarm_command():
            status = await alarm_task
            print(f"  pending alarm command: {status=}")
            if status != 200:
                await self._send_command(operator, path, body)
            self.oracle.alarms.apply_command(operator.name, verb, seen)

        self._pending_commands = [resolve_report, resolve_alarm_command]

    async def _resume_node(self):
        """The copies of confirmed commands must have no effect, whatever their status."""
        self._supervisor.resume_node(f"api-{self._paused_index}")
        self._paused_index = None
        async with asyncio.timeout(TIMEOUT_S):
            print("  statuses of the copies:", await asyncio.gather(*self._delayed_copies))
            self._delayed_copies.clear()
            for resolve_command in self._pending_commands:
                await resolve_command()
        await self._wait_for_credentials()
