# W501: N-1 never lost a three-winding transformer

**Found by** an independent, model-run test: pypowsybl had a parallel transformer at 113.1%, and the verdict was `secure`.

**Cause.** The model had three branches and a star point, and nothing that grouped them.

**Fix.** Importers mark star points and the middle of tie lines (`Buses.is_inner_point`). Losing, opening or closing one of the branches there takes all, in N-1, what-ifs and
orders, and the transformer's own source ID names it. The case now gives 113.24%. Each winding keeps its row, because the report has one for each branch.

Recognizing a star point by its shape (three transformers at a bus without an injection) would have covered stored models and MATPOWER files, but a real bus can look
like that, and its single outages would then have been missing. A model of 0.5.0 needs `model apply`, which `cluster status` asks for.

**Cost.** The batch solver takes one branch in each lane, so these rows use the what-if's Newton solver, three times for each transformer. Not measured on a large grid.

**Test.** `tests/contingency/test_whole_equipment.py`.
