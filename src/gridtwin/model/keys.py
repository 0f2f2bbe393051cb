"""Permanent keys, which keep their meaning when a model change moves rows.

A stored reading is identified by a gateway key and a wire index. A gateway's wire indices are only ever appended, so
each such pair, a point, is one sensor for ever. In a cluster's first model, every key equals its row.
"""

from dataclasses import dataclass, field

import numpy as np

from gridtwin.arrays import BoolArray, ByteArray, FloatArray, IndexArray, Int64Array, TextArray
from gridtwin.model.grid import create_undeclared_column, expand_undeclared_column


@dataclass(frozen=True)
class Points:
    """A point's identity is every column but `sensor_key`, `wire_index` and `is_on_change`."""

    id: TextArray
    sensor_key: IndexArray
    gateway_key: IndexArray
    wire_index: IndexArray
    kind: ByteArray
    element_key: Int64Array
    """A branch key, or the ID of the bus of any other element."""
    side: ByteArray
    """A branch end, or the rank of a generator or shunt among those of its bus, in the order of their IDs."""
    is_on_change: BoolArray

    def __len__(self) -> int:
        return len(self.id)


@dataclass(frozen=True)
class GatewayKeys:
    """Indexed by key. A key never changes its area, and so its shard: a gateway that moves gets another key."""

    id: TextArray
    area: IndexArray
    initial_point_count: IndexArray

    def __len__(self) -> int:
        return len(self.id)


@dataclass(frozen=True)
class BranchKeys:
    """Indexed by key."""

    from_bus_id: Int64Array
    to_bus_id: Int64Array
    resistance_pu: FloatArray = field(default_factory=create_undeclared_column)
    reactance_pu: FloatArray = field(default_factory=create_undeclared_column)
    """Of a retired branch, as it was last; otherwise NaN."""
    circuit_id: FloatArray = field(default_factory=create_undeclared_column)
    """What `list_circuit_ids` gave when the key was created. NaN in a first model, and in one of release 0.4.0."""
    initial_from_bus_id: FloatArray = field(default_factory=create_undeclared_column)
    initial_to_bus_id: FloatArray = field(default_factory=create_undeclared_column)
    """As when the key was created, if the end's node has got another ID since; otherwise NaN."""

    def __post_init__(self) -> None:
        for name in ("resistance_pu", "reactance_pu", "circuit_id", "initial_from_bus_id", "initial_to_bus_id"):
            expand_undeclared_column(self, name, len(self))

    def list_initial_ends(self) -> Int64Array:
        """Return the bus IDs with which each key was created, in shape (len(self), 2)."""
        ends = np.column_stack([self.from_bus_id, self.to_bus_id])
        initial = np.column_stack([self.initial_from_bus_id, self.initial_to_bus_id])
        ends[~np.isnan(initial)] = initial[~np.isnan(initial)]
        return ends

    def __len__(self) -> int:
        return len(self.from_bus_id)


@dataclass(frozen=True)
class Keys:
    sensor_key: IndexArray
    """For each sensor of the model."""
    wire_index: IndexArray
    """For each sensor of the model. It increases within a gateway."""
    gateway_key: IndexArray
    """For each gateway of the model."""
    branch_key: IndexArray
    """For each branch of the model."""
    retired: Points
    """The points of earlier models that this one lacks."""
    gateways: GatewayKeys
    branches: BranchKeys
    earlier_tables: TextArray
    """`HASH GATEWAY_ID` of each sensor table that a gateway can have cached from an earlier model."""
