# Z47 to Z49: the console used the wrong model, or trusted it against the flows

**Found by** an independent, model-run test of the clients.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Z47 | After a model change, a drafted what-if tripped another generator | Generator IDs were not translated | By bus and rank; the action is dropped if the bus gains or loses a unit |
| Z48 | A link to a stored version opened another substation | Its rows were resolved in the latest model | They are resolved again when the version's model is adopted |
| Z49 | A line with 40 MW was drawn open | An end without a sensor always had the model's status | A flow of 6 sigma refutes that, in the diagram and on the map |

**Test.** tests/console/test_model_differences.py.

**Cost.** None measured.
