# W651, W652: an order could earth a live line, and could not name a shunt

**Found by** an independent, model-run test on a cluster.

**W651.** Closing an earthing switch on a live line passed without a warning, and so did closing a breaker onto an earthed line. The importer did not read `Ground`,
so an earthing switch was a disconnector that led to an empty node.

`Buses.is_earth` now marks those nodes. A step that energizes one fails, whichever switch or unit it operates, and one that joins it to a neighbouring grid warns.
The existing rules for uncertain positions cover an earthing switch without a sensor. The problem's kind is `makes_current`, because a client of 0.5.0 cannot decode a new kind.
An earth that the version itself has energized is ignored: it cannot be at the phases, and would fail every restoration there.

**Open:** what-ifs and the estimate do not use the earth. RAW, pandapower and power-grid-model files have none.

**W652.** `set_shunt` answered 404 for the source ID that point lists accept since F514, because it had a lookup of its own.

**Tests.** `tests/contingency/test_earthing.py`, and `test_an_order_names_a_shunt_by_its_source_id` in `tests/model/test_raw.py`.
