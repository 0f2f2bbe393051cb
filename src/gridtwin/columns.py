"""Tables that are stored by column, and that kernels index like record arrays.

A pass over records loads the fields that it skips, and LLVM does not vectorize it. Here each field is contiguous, and
LLVM is told that no two fields overlap. See journal/column-tables.md.
"""

import operator
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any, TypeAlias, cast

import numpy as np
from llvmlite import ir
from numba import extending, types
from numba.core import cgutils
from numba.core.imputils import RefType, iternext_impl
from numba.core.typing.templates import AbstractTemplate, AttributeTemplate, infer, infer_global
from numba.np.numpy_support import from_dtype

from gridtwin.arrays import FloatArray, RecordArray

_FORMAT_VERSION = 1
"""Of the generated code. It is part of each type's name, and so of each kernel's digest."""
_ALIGNMENT = 64
"""Of each column, in bytes. Its capacity is a multiple of as many rows."""
_WORD = ir.IntType(64)


@cache
def _list_offsets(dtype: np.dtype[np.void]) -> dict[str, int]:
    """Return each column's offset, in bytes for each row of capacity."""
    names = dtype.names or ()
    return dict(zip(names, np.cumsum([0, *(dtype[name].itemsize for name in names)]).tolist(), strict=False))


class Columns:
    """Zeros with the fields of `dtype`.

    Python takes a column, as in `table["weight"][index]`; another key gives a read-only copy of its rows as records.
    A kernel iterates, or takes a row, as in `table[index].weight`, and its index must not be negative.
    """

    def __init__(self, length: int, dtype: np.dtype[np.void]) -> None:
        self.dtype, self._length, offsets = dtype, length, _list_offsets(dtype)
        capacity = -(-length // _ALIGNMENT) * _ALIGNMENT
        size = capacity * sum(dtype[name].itemsize for name in offsets)
        buffer = np.zeros(size + _ALIGNMENT, np.uint8)
        self.buffer = buffer[-buffer.ctypes.data % _ALIGNMENT :][:size]
        self._address = self.buffer.ctypes.data
        self._columns = {
            name: np.frombuffer(self.buffer, dtype[name], length, offset * capacity) for name, offset in offsets.items()
        }

    @classmethod
    def from_records(cls, records: RecordArray) -> "Columns":
        table = cls(len(records), records.dtype)
        for name, column in table._columns.items():
            column[:] = records[name]
        return table

    def __len__(self) -> int:
        return self._length

    def __iter__(self) -> Iterator[Any]:
        return iter(self.copy_records())

    def __getitem__(self, key: Any) -> Any:
        if isinstance(key, str):
            return self._columns[key]
        records = self.copy_records()[key]
        records.flags.writeable = False
        return records

    def __setitem__(self, name: str, values: Any) -> None:
        self._columns[name][:] = values

    def copy_records(self) -> RecordArray:
        records = np.zeros(self._length, self.dtype)
        for name, column in self._columns.items():
            records[name] = column
        return records


Table: TypeAlias = RecordArray | Columns
"""For a helper that kernels call with either."""


class _TableType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: np.dtype[np.void]) -> None:
        self.record_dtype = dtype
        self.fields = {name: (from_dtype(dtype[name]), offset) for name, offset in _list_offsets(dtype).items()}
        self.layout = ",".join(f"{name}:{dtype[name].str}" for name in self.fields)
        super().__init__(f"{type(self).__name__}{_FORMAT_VERSION}({self.layout})")


class ColumnsType(_TableType, types.IterableType):  # type: ignore[misc]
    """Its value is the address and the length."""

    @property
    def iterator_type(self) -> Any:
        return _IteratorType(self)


class _IteratorType(types.SimpleIteratorType):  # type: ignore[misc]
    """Its value is the table, and the address of the next index."""

    def __init__(self, table_type: ColumnsType) -> None:
        self.table_type = table_type
        super().__init__(f"iter({table_type})", _RowType(table_type.record_dtype))


class _RowType(_TableType):
    """Its value is the table's address, its capacity and the row's index."""


extending.register_model(ColumnsType)(
    lambda manager, table_type: extending.models.StructModel(
        manager, table_type, [("address", types.voidptr), ("length", types.int64)]
    )
)
extending.register_model(_RowType)(
    lambda manager, row_type: extending.models.StructModel(
        manager, row_type, [("address", types.voidptr), ("capacity", types.int64), ("index", types.int64)]
    )
)


extending.register_model(_IteratorType)(
    lambda manager, iterator_type: extending.models.StructModel(
        manager, iterator_type, [("table", iterator_type.table_type), ("index", types.EphemeralPointer(types.int64))]
    )
)
extending.typeof_impl.register(Columns)(lambda table, _context: ColumnsType(table.dtype))


@extending.unbox(ColumnsType)  # type: ignore[untyped-decorator]
def _unbox_table(table_type: ColumnsType, table: Any, context: Any) -> Any:
    value = context.context.make_helper(context.builder, table_type)
    address, length = (context.pyapi.object_getattr_string(table, name) for name in ("_address", "_length"))
    value.address, value.length = context.pyapi.long_as_voidptr(address), context.pyapi.long_as_longlong(length)
    for item in (address, length):
        context.pyapi.decref(item)
    return extending.NativeValue(value._getvalue(), is_error=context.pyapi.c_api_error())


@infer_global(len)
class _Length(AbstractTemplate):  # type: ignore[misc]
    def generic(self, arguments: Any, _keywords: Any) -> Any:
        return types.int64(*arguments) if isinstance(arguments[0], ColumnsType) else None


@infer_global(operator.getitem)
class _GetRow(AbstractTemplate):  # type: ignore[misc]
    def generic(self, arguments: Any, _keywords: Any) -> Any:
        if isinstance(arguments[0], ColumnsType) and isinstance(arguments[1], types.Integer):
            return _RowType(arguments[0].record_dtype)(arguments[0], types.int64)
        return None


@extending.infer_getattr
class _Fields(AttributeTemplate):  # type: ignore[misc]
    key = _RowType

    def generic_resolve(self, row_type: _RowType, name: str) -> Any:
        return row_type.fields[name][0] if name in row_type.fields else None


@infer
class _GetField(AbstractTemplate):  # type: ignore[misc]
    key = "static_getitem"

    def generic(self, arguments: Any, _keywords: Any) -> Any:
        row_type, name = arguments
        return row_type.fields[name][0](row_type, types.literal(name)) if isinstance(row_type, _RowType) else None


@infer
class _SetField(AbstractTemplate):  # type: ignore[misc]
    key = "static_setitem"

    def generic(self, arguments: Any, _keywords: Any) -> Any:
        row_type, name, _ = arguments
        if isinstance(row_type, _RowType):
            return types.void(row_type, types.literal(name), row_type.fields[name][0])
        return None


@extending.lower_builtin(len, ColumnsType)  # type: ignore[untyped-decorator]
def _get_length(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
    return builder.extract_value(arguments[0], 1)


@extending.lower_builtin(operator.getitem, ColumnsType, types.Integer)  # type: ignore[untyped-decorator]
def _get_row(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return _create_row(context, builder, signature.return_type, *arguments)


@extending.lower_builtin("getiter", ColumnsType)  # type: ignore[untyped-decorator]
def _create_iterator(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    iterator = context.make_helper(builder, signature.return_type)
    iterator.table, iterator.index = arguments[0], cgutils.alloca_once_value(builder, _WORD(0))
    return iterator._getvalue()


@extending.lower_builtin("iternext", _IteratorType)  # type: ignore[untyped-decorator]
@iternext_impl(RefType.UNTRACKED)  # type: ignore[untyped-decorator]
def _advance_iterator(context: Any, builder: Any, signature: Any, arguments: Any, result: Any) -> None:
    iterator = context.make_helper(builder, signature.args[0], arguments[0])
    index = builder.load(iterator.index)
    is_valid = builder.icmp_signed("<", index, builder.extract_value(iterator.table, 1))
    result.set_valid(is_valid)
    with builder.if_then(is_valid):
        result.yield_(_create_row(context, builder, signature.args[0].yield_type, iterator.table, index))
        builder.store(cgutils.increment_index(builder, index), iterator.index)


def _create_row(context: Any, builder: Any, row_type: _RowType, table: Any, index: Any) -> Any:
    # On Intel's processors LLVM otherwise uses half of a register. llvmlite's own `add` lacks this attribute.
    set.add(builder.function.attributes, '"prefer-vector-width"="512"')
    row, length = context.make_helper(builder, row_type), builder.extract_value(table, 1)
    if context.enable_boundscheck:
        cgutils.do_boundscheck(context, builder, index, length)
    row.address, row.index = builder.extract_value(table, 0), index
    row.capacity = builder.and_(builder.add(length, _WORD(_ALIGNMENT - 1)), _WORD(-_ALIGNMENT))
    return row._getvalue()


def _create_alias_tag(builder: Any, name: str) -> Any:
    """LLVM's type-based alias analysis takes accesses with different names for disjoint."""
    node = builder.module.add_metadata([name, builder.module.add_metadata(["columns"]), _WORD(0)])
    return builder.module.add_metadata([node, node, _WORD(0)])


def _locate_field(context: Any, builder: Any, row_type: _RowType, row: Any, name: str) -> tuple[Any, Any]:
    """Return the field's address, and its alias tag."""
    field_type, offset = row_type.fields[name]
    address, capacity, index = (builder.extract_value(row, position) for position in range(3))
    column = builder.gep(address, [builder.mul(capacity, _WORD(offset))], inbounds=True)
    column = builder.bitcast(column, context.get_data_type(field_type).as_pointer())
    return builder.gep(column, [index], inbounds=True), _create_alias_tag(builder, f"{name} of {row_type.layout}")


@extending.lower_getattr_generic(_RowType)  # type: ignore[untyped-decorator]
def _load_field(context: Any, builder: Any, row_type: _RowType, row: Any, name: str) -> Any:
    address, tag = _locate_field(context, builder, row_type, row, name)
    if isinstance(row_type.fields[name][0], types.Record):
        return address  # A record's value is its address.
    data = builder.load(address)
    data.set_metadata("tbaa", tag)
    return context.data_model_manager[row_type.fields[name][0]].from_data(builder, data)


@extending.lower_setattr_generic(_RowType)  # type: ignore[untyped-decorator]
def _store_field(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    row_type, field_type = signature.args[0], signature.args[0].fields[name][0]
    value = context.cast(builder, arguments[-1], signature.args[-1], field_type)
    address, tag = _locate_field(context, builder, row_type, arguments[0], name)
    builder.store(context.data_model_manager[field_type].as_data(builder, value), address).set_metadata("tbaa", tag)


@extending.lower_builtin("static_getitem", _RowType, types.StringLiteral)  # type: ignore[untyped-decorator]
def _load_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return _load_field(context, builder, signature.args[0], arguments[0], signature.args[1].literal_value)


@extending.lower_builtin("static_setitem", _RowType, types.StringLiteral, types.Any)  # type: ignore[untyped-decorator]
def _store_item(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    _store_field(context, builder, signature, arguments, signature.args[1].literal_value)


def _read_item(_context: Any, array: Any, _index: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        item = builder.load(builder.gep(data, [arguments[1]], inbounds=True))
        item.set_metadata("tbaa", _create_alias_tag(builder, "array"))
        return item

    return (types.float64(array, types.int64), generate_code) if array == types.float64[::1] else None


def _add_unordered(_context: Any, _total: Any, _term: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.fadd(*arguments, flags=["reassoc", "nsz"])

    return types.float64(types.float64, types.float64), generate_code


def _keep_largest(_context: Any, _largest: Any, _value: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        # Doubles of at least 0 have the order of their bits, and LLVM vectorizes the maximum of integers.
        largest, value = arguments
        value = builder.select(builder.fcmp_ordered(">", value, value.type(0)), value, value.type(0))
        first, second = builder.bitcast(largest, _WORD), builder.bitcast(value, _WORD)
        return builder.bitcast(builder.select(builder.icmp_signed(">", second, first), second, first), value.type)

    return types.float64(types.float64, types.float64), generate_code


read_item = cast(Callable[[FloatArray, int], float], extending.intrinsic(_read_item))
"""Reads an array that is no column, in a loop that writes columns. LLVM must otherwise allow for an overlap."""
add_unordered = cast(Callable[[float, float], float], extending.intrinsic(_add_unordered))
"""Adds a term to a loop's sum, in any order, so that the loop can be vectorized."""
keep_largest = cast(Callable[[float, float], float], extending.intrinsic(_keep_largest))
"""Like `max`, for a loop's maximum that starts at 0. It ignores a NaN, and the loop can be vectorized."""
