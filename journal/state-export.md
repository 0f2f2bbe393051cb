# Encoding a state as JSON

**Problem.** A version of 38,000 buses has about 550,000 labelled values, or 75 MB of JSON. An API node must encode it
without stalling its event loop.

**Options.** Only the last was built and measured.

| Option | Assessment |
|---|---|
| One dict or Struct per value | Python work per value, and the final encoding holds the GIL throughout |
| A Numba kernel | Needs its own float formatting, and adds Numba's compilation and memory to API nodes |
| Arrow string kernels | Writes 0.0 as `0`, and creating arrays imports pandas |
| Fragments per column (chosen) | msgspec formats a whole column of numbers, labels come from a table of encoded suffixes, and one `join` makes 1,024 rows. The GIL can pass between chunks. |

CPU seconds for 38,000 buses on a busy shared machine: JSON 0.9 (75 MB), CSV 1.2 (71 MB), MATPOWER 0.6 (18 MB), Parquet
0.5 (4.9 MB) and Arrow 0.3 (49 MB). The first Arrow call took 1.8 s because of imports. In the JSON profile the largest
item is joining bytes, at 0.24 s. Clients that follow the whole grid should use the subscription's deltas instead.

`benchmarks/measure_files.py` times each export.
