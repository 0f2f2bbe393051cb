"""Responses that a test writes, in place of the cluster's."""

import re

from tests.console.pages import get_section, open_tab

CORS_HEADERS = {"Access-Control-Allow-Origin": "*"}
FAILURE = {"error": {"code": "invalid_input", "message": "The request was refused."}}


def create_alarm(alarm_id, **fields):
    optional = ("ended_at", "worst", "acknowledged_by", "shelved_by", "shelved_until", "shelf_reason")
    alarm = dict.fromkeys(optional) | {"id": alarm_id, "key": f"undervoltage/{alarm_id}", "kind": "undervoltage"}
    alarm |= {"priority": "low", "state": "unacknowledged", "element_kind": "bus", "element_id": 1, "is_unknown": False}
    alarm |= {"name": f"Alarm {alarm_id}", "group": str(alarm_id), "cause": "Cause", "occurrence_count": 1}
    return alarm | {"started_at": "2027-01-08T12:00:00Z", "revision": 1, "annunciated_revision": 1} | fields


class ScriptedAlarms:
    """Serves `alarms` to the page. An acknowledgement closes its alarms; a shelving changes nothing."""

    def __init__(self, page, *alarms):
        self.alarms, self.gaps, self.acknowledged_ids = list(alarms), [], []
        page.route(re.compile(r"/v1/alarms(\?.*)?$"), self.serve_list)
        page.route("**/v1/alarms/acknowledge", self.acknowledge)
        page.route("**/v1/alarms/shelve", lambda route: route.fulfill(json=[], headers=CORS_HEADERS))
        open_tab(page, "Alarms")
        self.section = get_section(page, "Alarms")

    def serve_list(self, route):
        body = {"revision": 1, "as_of": None, "age_s": 0, "is_complete": True, "alarms": self.alarms}
        route.fulfill(json=body | {"gaps": self.gaps}, headers=CORS_HEADERS)

    def acknowledge(self, route):
        ids = route.request.post_data_json["ids"]
        self.acknowledged_ids += ids
        self.alarms = [alarm for alarm in self.alarms if alarm["id"] not in ids]
        route.fulfill(json=[{"id": alarm_id} for alarm_id in ids], headers=CORS_HEADERS)

    def get_row(self, text):
        return self.section.locator(".alarm-row").filter(has_text=text)


def hold_requests(page, pattern, method):
    routes = []
    page.route(pattern, lambda route: routes.append(route) if route.request.method == method else route.continue_())
    return routes


def edit_what_if_results(page, edit_result):
    def serve_job(route):
        job = (response := route.fetch()).json()
        if isinstance(job, dict) and job.get("result"):
            edit_result(job["result"])
        route.fulfill(response=response, json=job)

    page.route(re.compile("/v1/what-ifs"), serve_job)
