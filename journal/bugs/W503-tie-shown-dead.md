# W503: a tie to a neighbouring grid was shown as de-energized

**Found by** an independent, model-run test on a cluster. With only our end open, an exporting boundary line at 1.030 pu was
`energized=false`, with a high `loss_of_supply` alarm.

**Cause.** The importer made the neighbour a load, and only a negative load counted as a source. The sign of a schedule decided a
question of safety. The list of sources was written twice, in the estimator and in the topology processor.

**Fix.** `Buses.is_boundary` marks the far bus of each unpaired boundary line, and `find_source_buses` is the one list of sources.
Importing the neighbour as a generator was rejected: it would change power flows, study cases and the balancing of what-ifs.
The importer's revision is now 2, so `cluster status` asks for the model again; a stored model of 0.5.0 lacks the column.

**Cost.** An open tie without a voltage sensor is unknown, also if the neighbour has opened its end.

**Test.** `tests/topology/test_boundary_lines.py` fails on 0.5.0.
