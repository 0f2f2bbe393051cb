# U651, U652: a line's steps and its what-if operated the wrong switches

**Found by** an independent, model-run test in a real browser, on an imported XIIDM grid. Both came with the fix of U503, and neither was released.

- U651: "Add to the order: close" on a line also closed its bay's open bypass disconnector, and that step passed. A bay with a load-break switch got steps for both busbar selectors, and none for that switch.
- U652: a line with a breaker of its own, at a bus with a coupler, got steps for the coupler instead of its breaker. Its what-if showed the coupler as open, and the live busbar as de-energized.

**Cause.** `findEndBay` stopped only at breakers and ignored a status on the end itself. The order took every switch at which that search stopped, whatever its kind and position.
The synthetic layouts have none of these arrangements.

**Fix.** An end with its own breaker has no bay. The search also stops at a load-break switch. Any other isolator gets a step only if it is closed in the displayed version,
or normally closed while its position is unknown or the end has no other. Such steps follow the breakers when opening, and precede them when closing.

**Options.** Omitting every disconnector would leave an end that has only selectors connected, and the order would pass with the line still live.

**Tests.** `tests/console/test_imported_substation.py`: the five cases that name these IDs fail on the previous bundle.

**Cost.** The steps depend on the positions at the time when they are added.
