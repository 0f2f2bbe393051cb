# S13-S16-S19-S20-S29-S32-S33-E23-E24: full-size runs miss targets of time and memory

**Found by** earlier benchmarks. The storm misses its freshness (E23). Faults (S15), model changes (S14, E24), replay (S16), bursts of
what-ifs (S32), overload (S20) and upgrades (S33) delay versions further; history queries can time out (S29); memory grows under faults and
model changes (S13, S19).

**Cause.** docs/performance.md and docs/scaling.md have what is known. The causes of S19 and S32 are not.

**State.** Open; no speed work was done. [S17](bug-S17-abandoned-scans.md), [L2](bug-L2-scan-queue.md) and
[K4](bug-K4-replay-fills-narrow-uplink.md) removed causes of starvation and growth. Only the storm was measured again.

**Test.** tests/known_bugs/test_full_size.py, which runs only on request, because it needs an idle machine with 32 cores. Its cases have not
been run as tests, and S33 has none.
