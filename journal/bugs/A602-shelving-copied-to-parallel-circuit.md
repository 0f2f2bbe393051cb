# A602: a shelving was copied to the alarm of a parallel circuit

- **Found by:** an independent, model-run test of the administrator's tools.
- **How it showed:** A model change renumbered the branches. While only one centre had it, the shelving of one circuit's overload was copied to the other circuit's, at both centres.
- **Cause:** Alarms were matched by kind, element ID and name. Parallel circuits share a name, and an ID is a row number of one model.
- **Fix:** The reply names each alarm's circuit as the gateways' sensor definitions do, and both must be equal. Centres that have got a parallel circuit through different models can disagree about it; its alarms then need a command at each.
- **Rejected:** Comparing the keys, which differ between centres more often. Copying only while the models are equal: the closed alarms in a reply have the IDs of earlier ones.
- **Test:** The test marked A602 in `tests/centres/test_alarm_copying.py`.
- **Cost:** One pass over the branches for each model on each API node of a pair.
