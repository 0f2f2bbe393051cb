"""Every type of RPC message from every role, over real connections."""

import ast
import asyncio
import contextlib
from pathlib import Path
from types import NoneType
from typing import get_args

import msgspec
import pytest

import gridtwin
from gridtwin.errors import PermissionDeniedError
from gridtwin.runtime import rpc
from gridtwin.runtime.config import Address, NodeConfig, Role
from gridtwin.runtime.rpc import RpcClient, RpcServer
from gridtwin.runtime.rpc_roles import ADMINISTRATOR, SENDER_ROLES
from gridtwin.runtime.security import Security
from tests.polling import TIMEOUT_S
from tests.support.credentials import create_config

NODES = {role: NodeConfig(role, role, 1) for role in get_args(Role)}
WIDEST_SENDERS = {
    "AcceptLoss": set(),
    "ActivateModel": set(),
    "OfferRegistry": set(),
    "RestartNode": set(),
    "LogEntries": {"log"},
    "EarlierBatches": {"log"},
    "RunAttempt": {"sequencer"},
    "BoundaryMessage": {"worker"},
    "EndSession": {"api"},
    "Unlisted": set(),
}
"""Stated apart from the table, for the messages that do the most harm."""


def find_served_types():
    """Return the file of each class name that a function whose name ends in `register` gets with a handler."""
    served = {}
    for path in Path(gridtwin.__file__).parent.rglob("*.py"):
        for call in ast.walk(ast.parse(path.read_text())):
            is_call = isinstance(call, ast.Call) and len(call.args) == 2 and ast.unparse(call.func).endswith("register")
            if is_call and (name := ast.unparse(call.args[0]).rpartition(".")[2])[0].isupper():
                served[name] = path.name
    return served


def test_the_table_lists_exactly_the_types_that_are_served():
    served = find_served_types()
    missing = {name: served[name] for name in served.keys() - SENDER_ROLES.keys()}
    assert not missing, f"add these RPC types, with the roles that send them, to runtime/rpc_roles.py: {missing}"
    unused = SENDER_ROLES.keys() - served.keys()
    assert not unused, f"delete these RPC types, which have no handler, from runtime/rpc_roles.py: {unused}"


async def find_accepted_senders(directory, tls):
    """Return, for each type, the roles whose request has reached the handler. It also sends a notification."""
    config = create_config(directory, NODES.values(), tls=tls)
    server = RpcServer(Address("127.0.0.1", 0), Security.for_node(config, NODES["log"]))
    types = [msgspec.defstruct(name, [("role", str)]) for name in {*SENDER_ROLES, *WIDEST_SENDERS}]
    senders = {message_type.__name__: [] for message_type in types}
    for message_type in types:
        server.register(message_type, lambda message: senders[type(message).__name__].append(message.role))
    await server.start()
    securities = {role: Security.for_node(config, node) for role, node in NODES.items()}
    with contextlib.closing(server):
        for role, security in (securities | {ADMINISTRATOR: Security.from_config(config)}).items():
            with contextlib.closing(RpcClient(server.address, security)) as client:
                assert all(client.notify(message_type(role)) for message_type in types)
                calls = (client.call(message_type(role), NoneType, TIMEOUT_S) for message_type in types)
                for message_type, result in zip(
                    types, await asyncio.gather(*calls, return_exceptions=True), strict=True
                ):
                    assert result is None or isinstance(result, PermissionDeniedError)
                    assert senders[message_type.__name__].count(role) == (2 if result is None else 0)
    return {name: set(roles) for name, roles in senders.items()}


def check_matrix(senders):
    for name, roles in senders.items():
        assert roles == {ADMINISTRATOR, *SENDER_ROLES.get(name, ())}, name
    for name, roles in WIDEST_SENDERS.items():
        assert senders[name] <= {ADMINISTRATOR, *roles}, name


@pytest.mark.parametrize("tls", ["off_loopback", "always"])
async def test_a_message_reaches_its_handler_only_from_the_listed_roles(tmp_path, tls):
    check_matrix(await find_accepted_senders(tmp_path, tls))


@pytest.mark.parametrize(
    "may_send",
    [lambda role, name: True, lambda role, name: role in (ADMINISTRATOR, *SENDER_ROLES.get(name, [role]))],
    ids=["any_role", "permit_unlisted"],
)
async def test_the_matrix_fails_without_a_rule(tmp_path, monkeypatch, may_send):
    monkeypatch.setattr(rpc, "may_send", may_send)
    senders = await find_accepted_senders(tmp_path, "off_loopback")
    with pytest.raises(AssertionError):
        check_matrix(senders)
