# Two failures of the console's diagram tests

**Found by** an independent, model-run review of [T3's fix](T3-X31-outage-on-one-report.md). Both were errors of the tests.

- The test of a hollow transformer opened the transformer's own breakers, which now leaves it `reported_dead`. It now disconnects the whole substation, whose voltages confirm the outage. Its assertions are unchanged.
- Its setup failed in both runs that reached it, with "Response has been disposed": the previous test's route handler was still fetching when its browser context closed. The fixture now removes all routes first.
