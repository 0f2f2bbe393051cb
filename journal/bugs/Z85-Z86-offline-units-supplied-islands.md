# Z85 and Z86: an offline unit supplied an island in a what-if

**Found by** an independent, model-run test of the clients. A what-if lost 0 MW instead of 50 MW, without a warning.

**Z85.** A unit counted as a pump only while its assumed output was negative. A stopped pump, or one beside a load below its schedule, therefore had its
rating as a reserve. A scheduled pump now stays one unless its lowest possible output is positive.

**Z86.** A static generator hides the output of a regulating unit at its bus. Without a status sensor, that unit has the model's status, or is
started by an export above the other's capacity. The readings are the same whether it is online or not, so no rule gives the right loss in both cases.
The result warns if an island has no other source, and has [a variant](../unit-statuses.md) with the other status.

**Test.** tests/whatif/test_ambiguous_inputs.py.

**Cost.** A scheduled pump that generates less than 25% of the load beside it has no reserve.
