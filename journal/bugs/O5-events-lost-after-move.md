# O5: breaker events vanished after a model change

**Found.** An independent, model-run test of operations. After a change moved a gateway to another area, 0 of 4 earlier
events were listed.

**Cause.** A moved or renamed sensor gets a new key. The index dropped retired keys, and the query read only the
breaker's present area.

**Fix.** Retired points are mapped to their breaker by branch key and side, and points with one sensor ID form one
sequence. The query also reads the areas in which they are stored. A change between the last report under the old key
and the first under the new one is still not listed if the sensor's ID changed. This fix caused Y1 and Y2, and left Y3.

**Test.** tests/history/test_breaker_events.py,
`test_events_stay_listed_after_a_model_change_retires_their_sensor_keys`.

**Cost.** A history node builds the map of status points for each query; not measured.
