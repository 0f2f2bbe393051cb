# The cache of compiled kernels

## Problem

Three faults of release 0.4.0 came from Numba's file cache, which we had only patched with a better stamp.

- It writes without a sync, and raises on a file that it cannot unpickle. One file truncated to 0 bytes, as a power loss may leave it, made workers
  and history nodes fail at every start with `EOFError`. `cluster compile` saw a valid stamp and repaired nothing.
- Our stamp hashed the imports of three protocol modules, and of the estimation package. A change of only `contingency/factorization.py` would have
  left the old code inside the cached Newton kernel. The Makefile hid that from developers by deleting the whole cache at any change.
- The fingerprint of `cluster compile` omitted the processor. On another model it ended in 0.7 s, and the next start compiled for 160 s.

## Options

| Option | Verdict |
|---|---|
| Sync each file | Does not repair a file that is already damaged, and a flipped bit in machine code would still be executed |
| Catch the exception in Numba's loader | The same for flipped bits. Its index and data files are also two writes, so two processes can pair them wrongly. |
| Hash every imported module | Right, but nearly every kernel imports `model/` or `estimation/parameters.py` through some chain, so any edit costs a full compilation: 385 CPU-seconds |
| **One checksummed file for each kernel, named by a digest of what it depends on** | Chosen |

The digest covers the bytecode of the kernel and of every function that it reaches, the values of the constants, arrays and enumerations that they name,
the compile options, the argument types with the field names of named tuples, the processor and the libraries' versions. Line numbers and paths do not count.
So an edit recompiles only its callers, and checkouts can share a cache through `NUMBA_CACHE_DIR`. A missing or damaged file is a miss. This deleted the regular
expression over imports, the copying of the package's cache for other users, and the Makefile's rule.

## Cost

Loading all 261 kernels takes 4.6 to 4.7 CPU-seconds, imports included, against 4.4 with release 0.4.0 (two runs and one, on a busy machine).

It uses Numba's private `_cache`, `_reduce` and `_rebuild`, as the earlier stamp used `_cache_file`. `tests/cluster/test_kernel_cache.py` fails if they change.
A global value whose `repr` holds an address would be compiled again by every process, never used stale; a test compares all digests between two processes.
