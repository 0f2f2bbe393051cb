"""Integer IDs for elements whose file has texts. An element keeps its ID when the rest of the file changes."""

import numpy as np
import xxhash

from gridtwin.arrays import Int64Array, TextArray

_FIRST_ID = 10**11


def derive_ids(source_ids: TextArray) -> Int64Array:
    """Return a hash of 12 digits for each text, or the number of a PSS/E bus, whose text is B and that number."""
    texts = source_ids.tolist()
    hashes = np.fromiter(map(xxhash.xxh3_64_intdigest, texts), np.uint64, len(texts)) % np.uint64(9 * _FIRST_ID)
    ids = hashes.astype(np.int64) + _FIRST_ID
    for row in np.flatnonzero(np.strings.startswith(source_ids, b"B") & (np.strings.str_len(source_ids) < 11)).tolist():
        if texts[row][1:].isdigit() and not texts[row].startswith(b"B0"):
            ids[row] = int(texts[row][1:])
    while not np.diff(np.sort(ids)).all():
        order = np.lexsort((source_ids, ids))
        ids[order[1:][np.diff(ids[order]) == 0]] += 1
    return ids
