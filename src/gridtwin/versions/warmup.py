"""Compiles the codec's kernels before a node needs them."""

from gridtwin.model.state import create_unknown_state
from gridtwin.versions.codec import decode_keyframe, decode_state, encode_delta, encode_keyframe


def warm_up_kernels() -> None:
    state = create_unknown_state(2, 2, 2)
    for is_sparse in (False, True):
        keyframe, data = encode_keyframe(state, 100, is_sparse)
        decode_state(decode_keyframe(data), encode_delta(keyframe, state))
