"""Objects that Python and kernels share, and that a kernel receives as one address.

Numba passes a named tuple by value: seven words for each array, in every call of a helper, and it unboxes each array in
every call from Python. A `Struct` costs one word, its arrays need no reference counting, and kernels can assign its
scalars. See journal/stage-kernels.md.
"""

import ctypes
import dataclasses
import math
from typing import Any, ClassVar, Final, NamedTuple, TypeVar, cast, dataclass_transform, get_args, get_origin

from llvmlite import ir
from numba import extending, types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.np.arrayobj import populate_array
from numba.np.numpy_support import from_dtype
from xxhash import xxh3_64_hexdigest

from gridtwin.columns import Columns, ColumnsType

_FORMAT_VERSION = 2
"""Of the generated code. It is part of each type's name, and so of each kernel's digest."""
_SCALAR_TYPES: dict[Any, tuple[Any, Any]] = {
    bool: (ctypes.c_bool, types.boolean),
    int: (ctypes.c_int64, types.int64),
    float: (ctypes.c_double, types.float64),
}
_ADDRESS_TYPE = ctypes.c_int64


class Struct(ctypes.Structure):
    """The base of the classes that `define_struct` decorates. Their fields are these:

    - `bool`, `int` and `float`, which kernels may assign unless they are `Final`;
    - C-contiguous arrays, each with the same dtype and the same shape beyond the first axis in all instances;
    - `Columns`, each with the same dtype in all instances;
    - structs.

    Only Python may replace an array or a struct, and not while a kernel runs. Kernels do not see other attributes.
    """

    _descriptors: ClassVar[dict[str, Any]]
    _numba_type: ClassVar[Any]

    def __reduce__(self) -> Any:
        raise TypeError(f"{type(self).__name__} holds addresses, so it cannot be copied")


def get_fields(struct: Struct) -> dict[str, Any]:
    return {name: getattr(struct, name) for name in struct._descriptors}


class _Field(NamedTuple):
    offset: int
    type: Any
    is_variable: bool = False
    item_shape: tuple[int, ...] = ()


class _Reference:
    """Stores an attribute's address. It has no `__get__`, so Python reads the attribute from the instance's dict."""

    def __init__(self, name: str, address_field: Any, length_field: Any) -> None:
        self._name, self._address_field, self._length_field = name, address_field, length_field
        self._item_type: Any = None
        self._field: _Field

    def __set__(self, struct: Struct, value: Any) -> None:
        item_type: object
        if isinstance(value, Struct):
            item_type, address, length = type(value), ctypes.addressof(value), 0
        elif isinstance(value, Columns):
            item_type, address, length = (Columns, value.dtype), value.buffer.ctypes.data, len(value)
        elif value.flags.c_contiguous:
            item_type, address, length = (value.dtype, value.shape[1:]), value.ctypes.data, len(value)
        else:
            raise TypeError(f"{type(struct).__name__}.{self._name} has strides={value.strides}; expected C order")
        if self._item_type is None:
            self._item_type, self._field = item_type, self._describe_value(value)
        if item_type != self._item_type:
            raise TypeError(f"{type(struct).__name__}.{self._name} has {item_type}; expected {self._item_type}")
        vars(struct)[self._name] = value
        self._address_field.__set__(struct, address)
        self._length_field.__set__(struct, length)

    def _describe_value(self, value: Any) -> _Field:
        offset = self._address_field.offset
        if isinstance(value, Struct):
            return _Field(offset, _get_numba_type(value))
        if isinstance(value, Columns):
            return _Field(offset, ColumnsType(value.dtype))
        return _Field(offset, types.Array(from_dtype(value.dtype), value.ndim, "C"), item_shape=value.shape[1:])

    def get_field(self) -> _Field:
        return self._field


StructClass = TypeVar("StructClass", bound=type[Struct])


@dataclass_transform(eq_default=False)
def define_struct(cls: StructClass) -> StructClass:
    """Give a subclass of `Struct` a memory layout and, unless it has one, the constructor of a dataclass."""
    layout: list[tuple[str, Any]] = []
    scalars: dict[str, tuple[Any, bool]] = {}
    fields = dataclasses.fields(dataclasses.dataclass(cast(Any, cls), eq=False, repr=False))
    for field in fields:
        is_final = get_origin(field.type) is Final
        annotation = get_args(field.type)[0] if is_final else field.type
        if annotation in (bool, int, float):
            scalars[field.name] = _SCALAR_TYPES[annotation][1], not is_final
            layout.append((field.name, _SCALAR_TYPES[annotation][0]))
        else:
            layout += [(f"_{field.name}_address", _ADDRESS_TYPE), (f"_{field.name}_length", _ADDRESS_TYPE)]
    cls._fields_, cls._descriptors, cls._numba_type = layout, {}, None
    for name in (field.name for field in fields):
        if name in scalars:
            cls._descriptors[name] = _Field(getattr(cls, name).offset, *scalars[name])
        else:
            cls._descriptors[name] = _Reference(
                name, *(getattr(cls, f"_{name}_{part}") for part in ("address", "length"))
            )
            setattr(cls, name, cls._descriptors[name])
    return cls


class StructType(types.Type):  # type: ignore[misc]
    def __init__(self, class_name: str, fields: dict[str, _Field]) -> None:
        self.fields = fields
        layout = [(name, field.offset, str(field.type), *field[2:]) for name, field in fields.items()]
        super().__init__(f"{class_name}_{xxh3_64_hexdigest(repr((_FORMAT_VERSION, layout)).encode())}")


@extending.typeof_impl.register(Struct)  # type: ignore[untyped-decorator]
def _get_numba_type(struct: Struct, _context: Any = None) -> Any:
    cls = type(struct)
    if cls._numba_type is None:
        fields = {
            name: item if isinstance(item, _Field) else item.get_field() for name, item in cls._descriptors.items()
        }
        cls._numba_type = StructType(cls.__name__, fields)
    return cls._numba_type


extending.register_model(StructType)(extending.models.OpaqueModel)


@extending.unbox(StructType)  # type: ignore[untyped-decorator]
def _unbox_struct(_struct_type: Any, struct: Any, context: Any) -> Any:
    # The buffer protocol spares the creation and the lookup of an attribute's name.
    view = context.pyapi.alloca_buffer()
    is_error = cgutils.is_not_null(context.builder, context.pyapi.get_buffer(struct, view))
    pointer = context.builder.load(context.builder.bitcast(view, cgutils.voidptr_t.as_pointer()))  # Its first field.
    context.pyapi.release_buffer(view)
    return extending.NativeValue(pointer, is_error=is_error)


@extending.infer_getattr
class _StructAttributes(AttributeTemplate):  # type: ignore[misc]
    key = StructType

    def generic_resolve(self, struct_type: StructType, name: str) -> Any:
        return struct_type.fields[name].type if name in struct_type.fields else None


def _locate_field(builder: Any, struct: Any, offset: int, data_type: Any) -> Any:
    return builder.bitcast(builder.gep(struct, [ir.IntType(64)(offset)], inbounds=True), data_type.as_pointer())


def _load_constant(builder: Any, struct: Any, offset: int, data_type: Any) -> Any:
    value = builder.load(_locate_field(builder, struct, offset, data_type))
    value.set_metadata("invariant.load", builder.module.add_metadata([]))
    return value


@extending.lower_getattr_generic(StructType)  # type: ignore[untyped-decorator]
def _load_field(context: Any, builder: Any, struct_type: StructType, struct: Any, name: str) -> Any:
    field = struct_type.fields[name]
    if isinstance(field.type, ColumnsType):
        table = context.make_helper(builder, field.type)
        table.address = _load_constant(builder, struct, field.offset, table.address.type)
        table.length = _load_constant(builder, struct, field.offset + ctypes.sizeof(_ADDRESS_TYPE), ir.IntType(64))
        return table._getvalue()
    if not isinstance(field.type, types.Array):
        model = context.data_model_manager[field.type]
        if field.is_variable:
            return model.load_from_data_pointer(
                builder, _locate_field(builder, struct, field.offset, model.get_data_type())
            )
        return model.from_data(builder, _load_constant(builder, struct, field.offset, model.get_data_type()))
    array, word = context.make_array(field.type)(context, builder), ir.IntType(64)
    item_size = context.get_abi_sizeof(context.get_data_type(field.type.dtype))
    length = _load_constant(builder, struct, field.offset + ctypes.sizeof(_ADDRESS_TYPE), word)
    strides = [word(item_size * math.prod(field.item_shape[axis:])) for axis in range(field.type.ndim)]
    data = _load_constant(builder, struct, field.offset, array.data.type)
    populate_array(array, data, [length, *map(word, field.item_shape)], strides, item_size, meminfo=None)
    return array._getvalue()


@extending.lower_setattr_generic(StructType)  # type: ignore[untyped-decorator]
def _store_field(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    (struct_type, value_type), (struct, value) = signature.args, arguments
    field = struct_type.fields[name]
    if not field.is_variable:
        raise TypeError(f"a kernel assigns {struct_type}.{name}; expected a bool, int or float that is not Final")
    model = context.data_model_manager[field.type]
    data = model.as_data(builder, context.cast(builder, value, value_type, field.type))
    builder.store(data, _locate_field(builder, struct, field.offset, model.get_data_type()))
