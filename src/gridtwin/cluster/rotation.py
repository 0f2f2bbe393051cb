"""Replaces all credentials in two steps, between which the old and the new ones are valid."""

from gridtwin.errors import InvalidInputError
from gridtwin.runtime.registry import Registry, State


def begin_rotation(registry: Registry) -> tuple[Registry, list[str]]:
    """Also return the new credentials: one for each gateway and each initial person that is not revoked."""
    holders = filter(None, map(registry.get_valid_entry, registry.entries))
    credentials = [
        registry.create_credential(entry.role, entry.name) for entry in holders if entry.role in ("gateway", entry.name)
    ]
    return registry.set_state(State.OUTGOING, lambda _: True).add_credentials(
        credentials, keeps_earlier=True
    ), credentials


def finish_rotation(registry: Registry) -> Registry:
    if not any(entry.state == State.OUTGOING for entries in registry.entries.values() for entry in entries):
        raise InvalidInputError("no rotation is in progress; run the step 'switch' first")
    return registry.set_state(State.REVOKED, lambda entry: entry.state == State.OUTGOING)
