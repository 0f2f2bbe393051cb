# U654 (open): an order keeps passing after the load has risen

**Found by** an independent, model-run test in a real browser. An order that opens one line passed; every load and output then rose by 6%. Twelve seconds later the page still said
"Every step passes", and a new check failed with a line at 104%. That repeated in two of two runs, and with a constant load the new check passed. A rise of 46% put the verdict in doubt, through the generators.

**Cause.** A job's warnings cover breakers, units, taps and shunts, but not loads.

**Options, none tried.** No threshold on the load is right for every order, since it depends on the order's margin. Checking again periodically would be exact, at the cost that [U502](U502-outdated-order-verdict.md) gives.
