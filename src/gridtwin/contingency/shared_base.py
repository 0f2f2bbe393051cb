"""The part of a what-if that does not depend on its actions, which the jobs on one version can share."""

import threading
from dataclasses import dataclass

from gridtwin.arrays import BoolArray
from gridtwin.contingency.cascade import BaseCase, solve_base_case
from gridtwin.contingency.case import Assumptions, build_case, get_published_flows
from gridtwin.contingency.merging import MergedVersion
from gridtwin.contingency.setpoints import restore_limited_setpoints
from gridtwin.model.state import State
from gridtwin.protocol.what_if import Mode


@dataclass(frozen=True)
class PreparedBase:
    """No job may change any of its arrays."""

    base: BaseCase
    assumed: Assumptions
    restored_setpoints: tuple[BoolArray, BoolArray]
    """The result of `restore_limited_setpoints`."""


class BaseCache:
    """Keeps the last base case, with its factorization. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entry: tuple[State, Mode, PreparedBase] | None = None

    def prepare_base(self, merged: MergedVersion, mode: Mode) -> PreparedBase:
        with self._lock:
            if (entry := self._entry) is not None and entry[0] is merged.state and entry[1] == mode:
                return entry[2]
            entry = self._entry = None
            case, assumed = build_case(merged.system, merged.state, mode, nodes=merged.nodes)
            base = solve_base_case(case, get_published_flows(merged.state))
            setpoints = restore_limited_setpoints(base, merged.state, assumed.model_setpoint_pu)
            self._entry = merged.state, mode, (prepared := PreparedBase(base, assumed, setpoints))
            return prepared

    def clear(self) -> None:
        self._entry = None
