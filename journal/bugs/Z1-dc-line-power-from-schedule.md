# Z1: a lost DC line had the model's power

**Found by** an independent, model-run test of the what-if fixes. A line scheduled at 20 MW carried 80. Its loss missed an overload of 170%,
and listed no assumption.

**Cause.** A terminal beside a load stayed at its schedule, whatever the other terminal showed.

**Fix.** A terminal that is alone at its bus gives the power of both. If neither is, a lost terminal is in `assumed_outputs`. The same test
showed a range of 0 to 0.1 MW from noise alone, so losses within 1 MW now count as the same outcome (E17).

**Test.** The first two tests of tests/whatif/test_partial_measurements.py.

**Cost.** None known.
