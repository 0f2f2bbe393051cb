# K65: N-1 made no progress on a full machine

- **Found by:** a review of the documented limits.
- **How it showed:** The solver runs at the idle policy, which gets 0.3% of a busy core. A share of 0.7 CPU seconds then takes 4 minutes, and a run has 210.
- **Cause:** Nothing noticed that the child was runnable and got no CPU.
- **Fix:** The parent already samples its child twice a second. If 30 samples in which the child was runnable have under a tenth of a core, it replaces the child by one at the
  what-ifs' niceness, and tries the idle policy again after 10 minutes (`whatif/contingencies/solver_priority.py`). The budget of `cores_per_node` still applies.
- **Rejected:** Changing the running child's policy needs `RLIMIT_NICE`, which is 0 by default. Niceness 19 without the idle policy gets 1.5% of a busy core, so a run would take over an hour.
  Niceness 6 always would take a core from the live path's bursts also where idle time suffices ([priorities](../priorities.md)).
- **Test:** `tests/contingency/test_solver_priority.py`.
- **Cost:** On a full machine, up to `cores_per_node` on each what-if node, and two starts of the child in 10 minutes.
- **Remains:** On a model of over 400,000 merged elements each what-if ends the child to free its memory, so frequent what-ifs still stop N-1.

Beside one busy process on its core, a stand-in child with shares of 0.7 s finished none in a minute before the fix, and 12 after it.

The child also imported its modules at the what-ifs' priority, on all nodes at once and 15 s after their start, which is the first second of a benchmark's measurement. It now has its priority from its start.
