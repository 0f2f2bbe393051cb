"""Kernels that convert between states, integer images and zigzag varints. `versions.codec` describes the format."""

import numpy as np

from gridtwin.arrays import ByteArray, FloatArray, Int64Array, RecordArray
from gridtwin.intrinsics import load_word, store_word
from gridtwin.jit import compile_inline_kernel, compile_kernel, compile_leaf_kernel
from gridtwin.model.frame import NO_AGE_US
from gridtwin.model.state import Reason
from gridtwin.protocol.bit_fields import to_int64

SIGMA_STEPS = np.array([0.0, *(0.25 * 2 ** (code / 10) for code in range(1, 256))])
"""The sigma of each one-byte code, in steps of the value's quantization."""
MAX_VALUE_STEPS = 2.0**50
AGE_STEP_US = 10_000
UNREPRESENTABLE_REASON = int(Reason.UNOBSERVABLE)
ANALOG_FIELD_COUNT = 3
ENERGIZED_FIELD_COUNT = 3
BREAKER_FIELD_COUNT = 8

_BLOCK_SIZE = 64
"""Most blocks of so many integers have one byte for each, and are converted by vector instructions."""
_MANTISSA_BOUNDS = tuple(int((2 ** ((index + 0.5) / 5) - 1) * 2**52) for index in range(5))


@compile_inline_kernel
def _get_sigma_code(sigma_steps: float) -> int:
    """Return round(5 * log2(16 * variance)), from the bits of its argument: a logarithm took half of the time."""
    bits = np.float64(16 * (sigma_steps * sigma_steps + 1 / 12)).view(np.int64)  # Rounding adds a variance of 1 / 12.
    code, mantissa = 5 * ((bits >> 52) - 1023), bits & (1 << 52) - 1
    for bound in _MANTISSA_BOUNDS:
        code += mantissa > bound
    return int(code)


@compile_inline_kernel
def get_status(item: RecordArray) -> int:
    return int(np.int64(item["label"]) + (np.int64(item["flags"]) << 2) + (np.int64(item["reason"]) << 10))


@compile_inline_kernel
def get_age_steps(item: RecordArray) -> int:
    """Round up, so that evidence never looks newer than it is."""
    return int((np.int64(item["evidence_age_us"]) + AGE_STEP_US - 1) // AGE_STEP_US)


@compile_inline_kernel
def get_energization_status(item: RecordArray) -> int:
    """A decoder of release 0.4.0 keeps only the lowest byte."""
    return int(np.int64(item["reason"]) + (np.int64(item["flags"]) << 8) + (get_age_steps(item) << 16))


@compile_inline_kernel
def quantize_cell(item: RecordArray, scale: float) -> tuple[int, int, int]:
    """Return the value, the sigma code and the status of an analog cell."""
    if item["label"] == 0:
        return 0, 0, get_status(item)
    steps, sigma_steps = float(item["value"] * scale), float(item["sigma"] * scale)
    if not (abs(steps) < MAX_VALUE_STEPS and 0 <= sigma_steps <= SIGMA_STEPS[255]):
        return 0, 0, UNREPRESENTABLE_REASON << 10
    value = round(steps)
    return value, _get_sigma_code(sigma_steps) if sigma_steps > 0 or abs(steps - value) > 1e-6 else 0, get_status(item)


@compile_leaf_kernel
def quantize_analog(table: RecordArray, scales: FloatArray, image: Int64Array, offset: int) -> int:
    """Write the values, sigma codes and statuses of `table` to `image`, each by column. Returns the next offset."""
    row_count, column_count = table.shape
    count = row_count * column_count
    for column in range(column_count):
        for row in range(row_count):
            value, code, status = quantize_cell(table[row, column], scales[column])
            index = offset + column * row_count + row
            image[np.uint64(index)] = value
            image[np.uint64(index + count)] = code
            image[np.uint64(index + 2 * count)] = status
    return int(offset + ANALOG_FIELD_COUNT * count)


@compile_kernel
def restore_analog(table: RecordArray, scales: FloatArray, image: Int64Array, offset: int) -> int:
    row_count, column_count = table.shape
    count = row_count * column_count
    for column in range(column_count):
        for row in range(row_count):
            item = table[row, column]
            index = offset + column * row_count + row
            status = image[index + 2 * count]
            item["label"] = status & 3
            item["flags"] = (status >> 2) & 255
            item["reason"] = (status >> 10) & 255
            is_known = status & 3 != 0
            item["value"] = image[index] / scales[column] if is_known else np.nan
            item["sigma"] = SIGMA_STEPS[image[index + count] & 255] / scales[column] if is_known else np.nan
    return int(offset + ANALOG_FIELD_COUNT * count)


@compile_kernel
def quantize_state(
    buses: RecordArray,
    energized: RecordArray,
    branches: RecordArray,
    breakers: RecordArray,
    rejections: RecordArray,
    scales: FloatArray,
    image: Int64Array,
    rejection_offset: int,
) -> None:
    offset = quantize_analog(buses, scales[: buses.shape[1]], image, 0)
    offset = quantize_analog(branches, scales[buses.shape[1] :], image, offset)
    count = len(energized)
    for row in range(count):
        item = energized[row]
        image[offset + row] = item["value"]
        image[offset + count + row] = item["label"]
        image[offset + 2 * count + row] = get_energization_status(item)
    offset += ENERGIZED_FIELD_COUNT * count
    count = len(breakers)
    for row in range(count):
        item = breakers[row]
        image[offset + row] = item["last_report_time_us"] // 1000
        image[offset + count + row] = get_age_steps(item)
        image[offset + 2 * count + row] = item["position"]
        image[offset + 3 * count + row] = item["label"]
        image[offset + 4 * count + row] = item["reason"]
        image[offset + 5 * count + row] = item["flags"]
        image[offset + 6 * count + row] = item["evidence"]
        image[offset + 7 * count + row] = item["last_report_position"]
    offset = rejection_offset
    count = len(rejections)
    sensor_index, since_ms = 0, 0
    for row in range(count):
        item = rejections[row]
        image[offset + row] = item["sensor_index"] - sensor_index
        image[offset + count + row] = item["since_us"] // 1000 - since_ms
        image[offset + 2 * count + row] = item["reason"]
        sensor_index, since_ms = item["sensor_index"], item["since_us"] // 1000


@compile_kernel
def restore_state(
    buses: RecordArray,
    energized: RecordArray,
    branches: RecordArray,
    breakers: RecordArray,
    rejections: RecordArray,
    scales: FloatArray,
    image: Int64Array,
    rejection_offset: int,
) -> None:
    offset = restore_analog(buses, scales[: buses.shape[1]], image, 0)
    offset = restore_analog(branches, scales[buses.shape[1] :], image, offset)
    count = len(energized)
    for row in range(count):
        item = energized[row]
        item["value"] = image[offset + row]
        item["label"] = image[offset + count + row]
        status = image[offset + 2 * count + row]
        item["reason"], item["flags"] = status & 255, (status >> 8) & 255
        item["evidence_age_us"] = min((status >> 16) * AGE_STEP_US, NO_AGE_US)
    offset += ENERGIZED_FIELD_COUNT * count
    count = len(breakers)
    for row in range(count):
        item = breakers[row]
        item["last_report_time_us"] = image[offset + row] * 1000
        item["evidence_age_us"] = min(image[offset + count + row] * AGE_STEP_US, NO_AGE_US)
        item["position"] = image[offset + 2 * count + row]
        item["label"] = image[offset + 3 * count + row]
        item["reason"] = image[offset + 4 * count + row]
        item["flags"] = image[offset + 5 * count + row]
        item["evidence"] = image[offset + 6 * count + row]
        item["last_report_position"] = image[offset + 7 * count + row]
    offset = rejection_offset
    count = len(rejections)
    sensor_index, since_ms = 0, 0
    for row in range(count):
        item = rejections[row]
        sensor_index += image[offset + row]
        since_ms += image[offset + count + row]
        item["sensor_index"] = sensor_index
        item["since_us"] = since_ms * 1000
        item["reason"] = image[offset + 2 * count + row]


@compile_leaf_kernel
def _write_varints(integers: Int64Array, data: ByteArray) -> int:
    """Return the number of bytes written."""
    size = np.uint64(0)
    for start in range(0, len(integers), _BLOCK_SIZE):
        block, output, bits = integers[start : start + _BLOCK_SIZE], data[size:], 0
        for index in range(np.uint64(len(block))):
            code = (block[index] << 1) ^ (block[index] >> 63)
            output[index], bits = code, bits | code
        if 0 <= bits < 1 << 7:
            size += np.uint64(len(block))
            continue
        for index in range(np.uint64(len(block))):
            code = (block[index] << 1) ^ (block[index] >> 63)
            while code >= 1 << 21:
                data[size] = (code & 127) | 128
                size += np.uint64(1)
                code >>= 7
            # Without a branch, because the length of a noisy value is unpredictable.
            has_second, has_third = np.int64(code >= 1 << 7), np.int64(code >= 1 << 14)
            word = code & 127 | (code >> 7 & 127) << 8 | code >> 14 << 16 | has_second << 7 | has_third << 15
            store_word(data, np.int64(size), word)
            size += np.uint64(1 + has_second + has_third)
    return int(size)


@compile_kernel
def pack_differences(image: Int64Array, base: Int64Array) -> ByteArray:
    """Return image - base as zigzag LEB128 varints. A `base` shorter than `image` is extended with zeros."""
    data, differences = np.empty(10 * len(image) + 8, np.uint8), np.empty_like(image)
    base_count = np.uint64(min(len(base), len(image)))
    for index in range(base_count):
        differences[index] = image[index] - base[index]
    for index in range(base_count, np.uint64(len(image))):
        differences[index] = image[index]
    return data[: _write_varints(differences, data)]


@compile_inline_kernel
def _read_varint(data: ByteArray, position: int) -> tuple[int, int]:
    """Return the varint at `position` and its end, which is -1 if it is malformed."""
    word = load_word(data, position) if position + 8 <= len(data) else -1
    if word & 0x808080 != 0x808080:
        has_second = word >> 7 & 1
        has_third = word >> 15 & has_second
        code = word & 127 | (word >> 1 & 127 << 7) * has_second | (word >> 2 & 127 << 14) * has_third
        return code, position + 1 + has_second + has_third
    code = 0
    for shift in range(0, 7 * min(9, len(data) - position), 7):
        byte = to_int64(data[position])
        position += 1
        code |= (byte & 127) << shift
        if byte < 128:
            return code, position
    return 0, -1


@compile_leaf_kernel
def unpack_differences(data: ByteArray, base: Int64Array, image: Int64Array) -> bool:
    """Invert `pack_differences` into `image`. Returns whether `data` holds exactly len(image) integers."""
    position = 0
    for start in range(0, len(image), _BLOCK_SIZE):
        block = image[start : start + _BLOCK_SIZE]
        source, bits = data[position : position + len(block)], 0
        for index in range(np.uint64(len(source))):
            code = to_int64(source[index])
            block[index], bits = (code >> 1) ^ -(code & 1), bits | code
        if bits < 1 << 7 and len(source) == len(block):
            position += len(block)
            continue
        for index in range(np.uint64(len(block))):
            code, position = _read_varint(data, position)
            if position < 0:
                return False
            block[index] = (code >> 1) ^ -(code & 1)
    for index in range(np.uint64(min(len(base), len(image)))):
        image[index] += base[index]
    return position == len(data)
