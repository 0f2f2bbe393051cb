# M651, M652: a model change or a worker's restart ended the dispute about a frozen gateway

**Found.** An independent, model-run test of model changes. A spur's gateway froze with its noise, and its feeder tripped. The breaker was
`contradicted`. After `model apply` of an unrelated sigma, or a worker's restart, it was `closed`, `observed`, and the dead feeder was live, for 7 to 10 s
or until the run ended. Release 0.5.0 withheld it.

**Causes.**

- **M651.** A new rule counts a gateway's first reading as a change, since a gateway that started after a fault cannot have missed it. To an area
  that has just been adopted, every first reading is recent, so its first search ended every adopted dispute.
- **M652**, found by reading. A checkpoint named a gateway by its first sensor in the *reduced* system, which lacks most switches' sensors. The model change's
  converter knew only the whole system's first sensors, and a reduced system does not know an expanded one's. It is shown only by the tests.

**Fix.** The first reading only prevents a new dispute. A record has the key of a sensor that every reduction keeps, and the converter accepts any of the gateway's sensors.

**Test.** tests/estimation/test_adopted_disputes.py and tests/rollout/test_substation_disputes.py.

**Wrong guess.** M652 was taken for the cause, but the control run with an analog first sensor failed as well.
