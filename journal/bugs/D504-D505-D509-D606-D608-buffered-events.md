# D504, D505, D509, D606, D608: what a buffered event says

**Found.** Two independent, model-run tests against lib60870 and opendnp3.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| D504 | Past states kept 53.6 MW for 18 s after a step to 80.7, whose event a restart had lost | Only positions were ended in history | A flagged reading ends each analog value in history within 3 s. Settings that the client repeats end at once, like positions. |
| D505 | A trip of a device whose clock was 12 s fast was listed 12 s late | Each time was judged alone | A future time marks the station's clock as fast, until a prompt change has a recent time |
| D509 | The second of two events with one time tag was dropped | Storing it would have been a conflict | It is stored 2 µs later |
| D608 | That pair also flagged the rest of the backlog | It passed for a stale repetition | A repetition needs an equal value, and a frozen station flags no event in history |
| D606 | A trip was listed 30 s early although the outstation set NEED_TIME | The indication was ignored | Its samples count as having no time. Flagging them would be for good, since the gateway sets no clock. |

Flagged analog events were sampled once a second, which dropped acknowledged ones. Each change is now stored, and `report_arrays` takes quality 64 in its kernel.
An end of initialization with the global address, or with any address on a link with one station, now voids the points.

**Options for D504.** Ending each value 1 µs later would leave past states in an outage without any flow. Ending it when its successor is known needs state that a crash loses.
The end is therefore the next multiple of 3 s, which all values of that period share.

**A wrong guess.** Ten seconds of recent times first cleared a fast clock on links without a proof of an empty queue. In one of 200 schedules a backlog's delay equalled the clock's error for that long. It is now 120 s.

**Tests.** tests/connectors/test_rules.py, test_dnp3.py and test_simulation.py.

**Cost.** Past states in a device's outage lack an analog value from each multiple of 3 s until its next event. With an event every 2 s, that was 21 flagged readings for 33 events.

**Open.** The verdict on a clock is in memory. After a start of the gateway, the part of a backlog that precedes its first future time is stored as good (tests/known_bugs/test_gateway_dating.py).

**Checked against sources.** IEC 104's quality bits equal lib60870's constants, and DNP3's analog flags those of opendnp3. Its class indications count only the events that a response has not written,
which the proof of an empty queue relies on. The summer-time bit and the end of initialization were not compared with a source.
