"""Lists, marks and forms neither hide what is new or severe, nor drop what an operator has entered."""

import re
from datetime import UTC, datetime

from playwright.sync_api import expect

from gridtwin.model.sensors import SensorKind
from tests.console.field import MARKUP_NAME, TRIGGER_NAME, WEAK_NAME, find_branch, find_radial_branch
from tests.console.pages import (
    click_button,
    fill_crew_report,
    freeze_normal_version,
    freeze_version,
    get_alarm,
    get_breaker_id,
    get_section,
    get_status,
    open_tab,
    read_version,
    run_what_if,
    select_element,
)
from tests.console.scripted import CORS_HEADERS, ScriptedAlarms, create_alarm, edit_what_if_results
from tests.polling import wait_until


def test_new_events_come_first_under_a_resting_pointer_and_are_announced_under_a_moving_one(page):
    """U201"""
    groups = []

    def add_event():
        time = datetime.fromtimestamp(1_799_400_000 + len(groups), UTC).isoformat()
        group = dict.fromkeys(("earliest_time", "first_event_time", "last_earliest_time", "last_event_time"), time)
        group |= {"breaker_id": f"event-{len(groups)}", "change_count": 1, "is_chatter": False}
        groups.insert(0, group | {"previous_position": "closed", "position": "open", "positions": ["open"]})

    def serve_events(route):
        add_event()
        body = {"as_of": groups[0]["last_event_time"], "group_count": 2, "groups": groups[:2]}
        route.fulfill(json=body, headers=CORS_HEADERS)

    def read_row_offset():
        """It is relative to the list's caption, because a warning of stale data moves both on a loaded machine."""
        return events.get_by_text("in the 10 min").evaluate(
            """(caption) => Math.round(
                caption.parentElement.querySelector(".row").getBoundingClientRect().y
                - caption.getBoundingClientRect().y
            )"""
        )

    page.route(re.compile("/v1/history/breaker-events"), serve_events)
    open_tab(page, "Events")
    events = get_section(page, "Breaker events")
    events.locator(".row").first.hover()
    offset, event_count = read_row_offset(), len(groups)
    wait_until(lambda: page.title() and len(groups) >= event_count + 2)
    wait_until(lambda: f"event-{len(groups) - 1}" in events.locator(".row").first.inner_text())
    assert read_row_offset() == offset

    def is_announced():
        box = events.locator(".row").first.bounding_box()
        for x in (10, 20):
            page.mouse.move(box["x"] + x, box["y"] + 10)
        return events.get_by_text("new at the end").is_visible()

    wait_until(is_announced)


def test_a_high_alarm_stays_beside_a_milder_recurrence_and_after_the_shelf(page, field, system):
    """U202"""
    trigger, alarms = find_branch(system, TRIGGER_NAME), get_section(page, "Alarms")
    rows = alarms.locator(".alarm-row[role=listitem]").filter(has_text=f"{WEAK_NAME}overload")
    open_tab(page, "Alarms")
    field.open_branches([trigger])
    expect(get_alarm(page, f"{WEAK_NAME}overload")).to_contain_text(re.compile(r"^H.*worst 18\d.*now 18\d"))
    field.open_branches([], power_scale=0.58)
    wait_until(lambda: "ended" in get_alarm(page, f"{WEAK_NAME}overload").inner_text())
    field.open_branches([trigger], power_scale=0.58)
    expect(get_alarm(page, re.compile(rf"^M{WEAK_NAME}overload"))).to_contain_text(re.compile(r"now 1[01]\d"))
    earlier = get_alarm(page, re.compile(rf"^H{WEAK_NAME}overload, worst 18\d.*ended"))

    click_button(earlier, "Shelve…")
    earlier.get_by_label("Reason").fill("later")
    click_button(earlier, "Shelve for everyone")
    click_button(alarms, "Shelved 1")
    page.mouse.move(0, 0)
    click_button(rows.first, "Unshelve")
    expect(alarms).to_contain_text("No alarm is shelved")
    click_button(alarms, re.compile("^Open"))
    click_button(get_alarm(page, re.compile(rf"^H{WEAK_NAME}overload, worst 18\d.*ended")), "Ack")
    expect(earlier).to_have_count(0)


def test_a_group_is_marked_and_ordered_by_its_active_alarms(page):
    """U203"""
    ended = {"state": "returned", "ended_at": "2027-01-08T12:01:00Z"}
    alarms = ScriptedAlarms(
        page,
        create_alarm(1, group="group", priority="high", **ended),
        create_alarm(2, group="group", priority="medium", annunciated_revision=2),
        create_alarm(3, kind="loss_of_supply", priority="high", state="acknowledged", acknowledged_by="operator"),
    )
    expected = [re.compile("^HAlarm 3"), re.compile(r"^M.*1 active, 1 ended \(up to high priority\), 2 unacknowledged")]
    expect(alarms.section.locator(".alarm-row")).to_have_text(expected)


def test_the_alarm_list_names_a_time_that_was_checked_sparsely(page):
    """Y214"""
    alarms, now = ScriptedAlarms(page), datetime.now(UTC).isoformat()
    old = {"start": "2020-01-08T12:00:00Z", "end": "2020-01-08T12:05:00Z", "max_interval_s": 7}
    alarms.gaps = [old, {"start": now, "end": now, "max_interval_s": 42}]
    notices = alarms.section.get_by_text("Brief alarms may be missing")
    expect(notices).to_have_text([re.compile("up to 42 s apart")])
    click_button(alarms.section, "Closed")
    expect(notices).to_have_count(2)


def test_a_linked_what_if_keeps_its_actions_and_its_mode_when_it_is_extended(page, open_page):
    """U207"""
    freeze_normal_version(page)
    click_button(select_element(page, TRIGGER_NAME), "What if it trips?")
    page.get_by_label("Power flow").select_option("dc")
    click_button(page, "Run on the displayed version")
    link, colleague = page.get_by_label("Link to this view").input_value, open_page()
    wait_until(lambda: "whatif=" in link())
    expect(get_status(colleague)).to_contain_text("LIVE")
    colleague.goto(link())
    expect(get_status(colleague)).to_contain_text("SIMULATION")
    run_what_if(colleague, WEAK_NAME, "What if it trips?")
    expected = f"simulated, DC Lose branch {TRIGGER_NAME}; Lose branch {WEAK_NAME}"
    expect(get_section(colleague, "Simulated outcome")).to_contain_text(expected)

    # This page has a draft of its own.
    page.goto(colleague.get_by_label("Link to this view").input_value())
    draft = get_section(page, "New what-if")
    expect(draft).to_contain_text(f"lacks actions of the displayed one: Lose branch {WEAK_NAME}")
    click_button(draft, "Add them")
    expect(draft.locator(".item")).to_have_count(2)


def test_cancelling_a_what_if_or_stopping_the_wait_for_a_linked_one_keeps_the_view(page):
    """U216"""
    job, methods = {"id": "0" * 32, "status": "running", "step_count": 3, "result": None}, []

    def serve_job(route):
        methods.append(route.request.method)
        route.fulfill(json=job, headers=CORS_HEADERS)

    freeze_version(page, lambda: True)
    version, progress = read_version(page), page.get_by_role("status").filter(has_text="Running, 3 steps so far")
    page.route(re.compile("/v1/what-ifs"), serve_job)
    click_button(select_element(page, TRIGGER_NAME), "What if it trips?")
    click_button(page, "Run on the displayed version")
    click_button(progress, "Cancel")
    wait_until(lambda: page.title() and "DELETE" in methods)
    expect(progress).to_have_count(0)
    expect(get_status(page)).to_contain_text("HISTORY")
    assert read_version(page) == version

    page.evaluate(f"location.hash = 'whatif={job['id']}'")
    expect(progress).to_be_visible()
    click_button(page, "Stop waiting")
    expect(progress).to_have_count(0)
    expect(get_status(page)).to_contain_text("HISTORY")
    expect(page).to_have_url(re.compile(f"version={version}"))
    assert methods.count("DELETE") == 1


def test_a_what_if_shows_lost_generation_bounds_and_what_only_a_variant_violates(page, system):
    generators, branch_id = system.grid.generators, int(system.grid.branches.id[find_branch(system, MARKUP_NAME)])
    row = generators.p_mw.argmax()

    def edit_result(result):
        violation = {"kind": "overload", "element_id": branch_id, "value": 133, "label": "simulated"}
        variant = {"description": "generator 7 offline", "lost_mw": 50, "violations": [violation]}
        result["outcome_range"] = {"min_lost_mw": 0, "max_lost_mw": 50, "variants": [variant]}
        result["assumed_units"] = [{"generator_id": 7, "status": "online", "source": "model", "is_relevant": True}]
        supplying = {"id": "cb-supply", "position": "closed", "source": "de_energized_bus", "is_relevant": True}
        result["assumed_breakers"] = [supplying]
        result["near_pickups"] = [{"branch_id": branch_id, "pickup_percent": 96}]
        bounds = {"min_p_from_mw": 10, "max_p_from_mw": 90, "max_loading_percent": None}
        result["flow_bounds"] = [{"branch_id": branch_id, **bounds}]
        result["steps"][0]["shed_mw"] = {"generation_deficit": 12}

    freeze_normal_version(page)
    edit_what_if_results(page, edit_result)
    bus_query = f"bus {system.grid.buses.id[generators.bus_index[row]]}"
    run_what_if(page, bus_query, f"What if generator {generators.id[row]} trips?")
    outcome = get_section(page, "Simulated outcome")
    expect(outcome).to_contain_text(re.compile(r"Generation lost[\d.]+ MW"))
    substations = system.grid.substations.name[system.grid.buses.substation_index[generators.bus_index]]
    units = {item: f"{item} at {name.decode()}" for item, name in zip(generators.id.tolist(), substations, strict=True)}
    expected = f"and more limits are violated.*generator {re.escape(units[7])} offline: 50.0 MW.*133 %"
    expect(outcome).to_contain_text(re.compile(expected))
    expect(outcome).to_contain_text("Generator 7: online (model)")
    expect(outcome).to_contain_text("cb-supply: closed (supplies an energized bus)")
    expect(get_section(page, "Generators lost at the end")).to_contain_text(
        f"Generator {units[generators.id[row]]}tripped"
    )
    expect(get_section(page, "Near their relay's pickup")).to_contain_text("96 %")
    expect(get_section(page, "Undetermined flows at the end")).to_contain_text("10.0 to 90.0 MW")
    expect(get_section(page, "Spread")).to_contain_text("generation deficit sheds 12.0 MW")
    page.unroute_all(behavior="ignoreErrors")


def test_a_conflict_without_flows_does_not_blame_them(page, field, system):
    """U208: only this breaker separates the feeder, and the bus behind it still shows a voltage."""
    (branch, bus), sensors = find_radial_branch(system), system.sensors
    is_voltage = (sensors.kind == SensorKind.VOLTAGE_PU) & (sensors.element_index == bus)
    is_far_status = (sensors.kind == SensorKind.BREAKER) & (sensors.element_index == branch) & (sensors.side == 1)
    field.forced_values = {
        sensor: field.values[sensor] for sensor in (is_voltage | is_far_status).nonzero()[0].tolist()
    }
    field.open_branches([branch])
    select_element(page, get_breaker_id(system, branch))
    expected = r"Readings nearby CONTRADICT the reported position \(open\). The flows here are (zero|unknown)"
    expect(get_section(page, "Flows through it")).to_contain_text(re.compile(expected))


def test_a_position_and_an_energization_that_nothing_checks_say_so(page):
    freeze_normal_version(page)
    state = page.evaluate(f"fetch('/v1/state?version={read_version(page)}').then((response) => response.json())")
    warning = re.compile(r"No other reading checks this. Its evidence is [0-5]\.\d s old")
    for table, field_name, title in (("breakers", "position", "Position"), ("buses", "energized", "State")):
        ids = {"critical" in item[field_name].get("flags", []): item["id"] for item in state[table]}
        for is_critical in (True, False):
            inspector = select_element(page, ids[is_critical] if table == "breakers" else f"bus {ids[is_critical]}")
            expect(inspector.locator(".inspector-head")).to_contain_text(f" {ids[is_critical]} in area")
            expect(get_section(page, title).get_by_text(warning)).to_have_count(int(is_critical))


def log_override(scope, button):
    scope.get_by_label("Reason").fill("checked")
    click_button(scope, button)


def test_a_suppressed_status_is_named_and_a_colleagues_suppression_keeps_the_draft(page, system, open_page):
    """U208, U215"""
    breaker_id, colleague = get_breaker_id(system, find_branch(system, WEAK_NAME)), open_page("administrator")
    for view in (page, colleague):
        click_button(select_element(view, breaker_id), f"Suppress {breaker_id}")
    sensors, other_sensors = get_section(page, "Sensors"), get_section(colleague, "Sensors")
    sensors.get_by_label("Reason").fill("half a sent")
    log_override(other_sensors, "Log suppression")
    expect(sensors).to_contain_text("administrator has entered a newer override")
    expect(sensors.get_by_label("Reason")).to_have_value("half a sent")
    expect(get_section(page, "Position")).to_contain_text("Telemetrysuppressed by an operator")
    click_button(other_sensors, "Withdraw")
    log_override(other_sensors, "Log withdrawal")
    expect(get_section(page, "Position")).to_contain_text("Telemetryfresh")


def test_a_crew_report_outlasts_another_selection(page, system):
    """U215"""
    breaker_id = get_breaker_id(system, find_branch(system, TRIGGER_NAME))
    select_element(page, breaker_id)
    report, banners = fill_crew_report(page, "open", "half a sent"), page.locator(".banners")
    report.get_by_label("Expires after").select_option("4 hours")
    select_element(page, WEAK_NAME)
    expect(banners).to_contain_text(f"Your crew report for {breaker_id} has not been logged")
    click_button(banners, "Continue")
    for label, value in (("Position that", "open"), ("Reason", "half a sent"), ("Expires after", "14400")):
        expect(report.get_by_label(label)).to_have_value(value)
    click_button(report, "Cancel")
    select_element(page, WEAK_NAME)
    expect(banners).not_to_contain_text("has not been logged")


def test_an_unseen_high_alarm_is_above_a_seen_low_one(page):
    """U518"""
    acknowledged = {"state": "acknowledged", "acknowledged_by": "operator"}
    alarms = ScriptedAlarms(
        page,
        create_alarm(1, **acknowledged),
        create_alarm(2, priority="high", state="returned", ended_at="2027-01-08T12:01:00Z"),
        create_alarm(3, group="group", priority="medium", **acknowledged),
        create_alarm(4, group="group"),
    )
    rows = alarms.section.locator(".alarm-row")
    expect(rows).to_have_text([re.compile("^HAlarm 2"), re.compile("^M.*1 unacknowledged"), re.compile("^LAlarm 1")])
    expect(rows.nth(1).get_by_role("img")).to_have_attribute("aria-label", "medium priority, unacknowledged")


def test_a_what_if_outlasts_a_reload_and_is_told_apart_from_the_displayed_one(page):
    """U516, U523"""
    run_what_if(page, TRIGGER_NAME, "What if it trips?")
    notice = page.get_by_text("those of another what-if")
    expect(notice).to_have_count(0)
    click_button(select_element(page, WEAK_NAME), "What if it trips?")
    expect(notice).to_be_visible()
    page.reload()
    expect(get_status(page)).to_contain_text("SIMULATION")
    expect(get_section(page, "New what-if").locator(".item")).to_have_count(2)


def test_an_open_form_says_that_a_colleague_has_withdrawn_the_report(page, open_page, system):
    """U523"""
    breaker_id, colleague = get_breaker_id(system, find_branch(system, TRIGGER_NAME), 1), open_page("administrator")
    select_element(page, breaker_id)
    click_button(report := fill_crew_report(page, "closed", "seen"), "Log report")
    click_button(report, "Withdraw")
    other = get_section(select_element(colleague, breaker_id), "Crew report")
    click_button(other, "Withdraw")
    other.get_by_label("Reason").fill("done")
    click_button(other, "Log withdrawal")
    expect(page.locator(".banners")).to_contain_text("was withdrawn, or expired, while your form was open")
    expect(other).not_to_contain_text("seen")
    expect(colleague.locator(".banners")).not_to_contain_text("withdrawn")
