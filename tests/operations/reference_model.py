"""The crew reports and alarms that docs/telemetry.md ("Overrides") and docs/alarms.md ("States", "API") specify."""

from dataclasses import dataclass


@dataclass
class Report:
    author: str
    position: str
    created_at: str
    overruled_at: str | None = None
    """As the cluster has listed it."""
    may_be_overruled: bool = False
    must_be_overruled: bool = False
    is_disputed: bool = False
    has_later_operation: bool = False

    def record_reading(self, position):
        """A flow excludes "open". Zero flow need not exclude "closed" at one end, so both verdicts are valid."""
        self.is_disputed = position != self.position
        self.may_be_overruled |= self.is_disputed or self.has_later_operation
        self.must_be_overruled |= self.is_disputed and (position == "closed" or self.has_later_operation)


class ReportModel:
    def __init__(self):
        self.listed = {}
        self._newest_times = {}

    def is_accepted(self, request):
        listed = self.listed.get(request["sensor_id"])
        is_replaced = listed and request.get("replaces", listed.created_at) != listed.created_at
        return not is_replaced and request["created_at"] > self._newest_times.get(request["sensor_id"], "")

    def apply_request(self, author, request):
        self._newest_times[request["sensor_id"]] = request["created_at"]
        self.listed.pop(request["sensor_id"], None)
        if request["duration_s"]:
            self.listed[request["sensor_id"]] = Report(author, request["position"], request["created_at"])

    def get_applied_position(self, breaker_id):
        """Return the position that a report gives `breaker_id` while its gateway is silent, or None."""
        report = self.listed.get(breaker_id)
        return report.position if report and not (report.must_be_overruled or report.is_disputed) else None


@dataclass
class Occurrence:
    name: str
    priority: str
    state: str = "unacknowledged"
    author: str | None = None
    """The operator who caused the state "acknowledged" or "shelved"."""
    is_active: bool = True
    occurrence_count: int = 1
    epoch: int = 0
    """The count of escalations, shelvings and unshelvings. A command from an earlier epoch is skipped."""
    id: int | None = None
    """Assigned by the cluster, and constant once it has been listed."""


class AlarmModel:
    def __init__(self):
        self.listed = {}
        self.closed = []

    def _set_state(self, alarm, state, author=None):
        alarm.state, alarm.author = state, author
        if state == "closed":
            self.closed.append(self.listed.pop(alarm.name))

    def record_condition(self, name, priority):
        """`priority` is None for a normal value. An unknown value is not recorded."""
        alarm = self.listed.get(name)
        if priority is None:
            if alarm and alarm.is_active:
                alarm.is_active = False
                if alarm.state != "shelved":
                    self._set_state(alarm, "closed" if alarm.state == "acknowledged" else "returned")
        elif alarm is None:
            self.listed[name] = Occurrence(name, priority)
        elif not alarm.is_active:
            recurrence = Occurrence(name, priority, occurrence_count=alarm.occurrence_count + 1)
            if alarm.state == "shelved":
                self._set_state(recurrence, "shelved", alarm.author)
            self._set_state(alarm, "closed")
            self.listed[name] = recurrence
        elif (alarm.priority, priority) == ("medium", "high"):
            alarm.priority, alarm.epoch = priority, alarm.epoch + 1
            self._set_state(alarm, "unacknowledged")

    def apply_command(self, author, verb, seen):
        """Return whether the command changes the alarm. `seen` is the author's copy of its Occurrence."""
        alarm = self.listed.get(seen.name)
        if alarm is None or (alarm.id, alarm.epoch) != (seen.id, seen.epoch):
            return False
        match verb, alarm.state:
            case "acknowledge", "unacknowledged" | "returned":
                self._set_state(alarm, "acknowledged" if alarm.is_active else "closed", author)
            case "shelve", _:
                self._set_state(alarm, "shelved", author)
            case "unshelve", "shelved":
                self._set_state(alarm, "unacknowledged" if alarm.is_active else "closed")
            case _:
                return False
        alarm.epoch += verb != "acknowledge"
        return True
