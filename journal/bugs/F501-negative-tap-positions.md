# F501 (E511, W511): models with negative tap positions were refused

**Found** with public CGMES and XIIDM files, of which 13 of 38 ended with "expected ascending positions", and by two independent, model-run tests.

**Cause.** pypowsybl lists a tap changer's steps in hash order, which is ascending only for positions from 0. **Fix.** The importer sorts them.

**Test.** `test_a_tap_changer_with_negative_positions_has_the_ratio_of_each` in `tests/model/test_powsybl.py`.
